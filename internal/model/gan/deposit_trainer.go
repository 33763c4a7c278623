package gan

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/record"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// NewDepositTrainer is NewTrainer for a model with deposits.
func (c *Config) NewDepositTrainer(encodedBase []byte) (training.DepositTrainer, error) {
	decoded, err := c.decodeBase(encodedBase)
	if err != nil {
		return nil, err
	}
	return &trainer{config: c, base: decoded}, nil
}

// GetDeposit implements training.DepositTrainer.
func (t *trainer) GetDeposit() training.Deposit {
	deposit := exportDeposit(t.base.deposit)
	deposit.IsTeacherPoor = t.base.describeSharedProblem() != ""
	return deposit
}

// keptHeader is the record header of training.PartnerStyle.Generator.
type keptHeader struct {
	Model string `json:"model"`
	// HeadChecksum identifies the deposit that the generator was trained for.
	HeadChecksum uint32 `json:"head_checksum"`
	// Error is the held-out error at the end of the training.
	Error float64 `json:"error"`
}

// LearnPartner implements training.DepositTrainer.
func (t *trainer) LearnPartner(ctx context.Context, task training.PartnerTask) (*training.PartnerStyle, error) {
	// Against the discriminators of two cohorts, a generator's error differs by less. See journal/deposit-method.md.
	const maxErrorIncrease = 0.05
	w, samples := t.config.acquireWorkspace(task.Seed, 0), t.base.samples
	defer w.releaseTape()
	deposit, err := w.loadDeposit(task.Deposit)
	if err != nil {
		return nil, fmt.Errorf("deposit: %w", err)
	}
	averaged := network.NewEmptyDeposit(w.Discriminator, w.PlaneSize)
	if err := loadParameters(averaged.ListTrunk(), task.Average); err != nil {
		return nil, fmt.Errorf("average: %w", err)
	}
	encodedHead := encodeFloats(task.Deposit.Head)
	depositKey, headChecksum := sha256.Sum256(append(encodeFloats(task.Deposit.Trunk), encodedHead...)), crc32.ChecksumIEEE(encodedHead)
	keptSketches, keptError := t.measureKeptGenerator(w, task.KeptGenerator, headChecksum, deposit.Spectrum)
	discriminator := w.fitHead(deposit, averaged, samples, t.layerSamples.getValue(depositKey))
	if discriminator.layerSamples != nil {
		t.layerSamples.addValue(depositKey, discriminator.layerSamples)
	}
	if keptSketches != nil {
		if style := w.verifySketches(keptSketches, discriminator); style.QualityProblem == "" && style.HeldOutError < keptError+maxErrorIncrease {
			style.Generator, style.IsReused = task.KeptGenerator, true
			return style, nil
		}
	}
	discriminator.encoded, discriminator.embeddings = discriminator.encoded.Clone(), discriminator.embeddings.Clone()
	generator, err := w.trainPartnerGenerator(ctx, discriminator, samples)
	if err != nil {
		return nil, err
	}
	w.tape.ResetForInference()
	sketches := w.measureSketches(generator, discriminator.encoded, deposit.Spectrum)
	style := w.verifySketches(sketches, discriminator)
	header := keptHeader{Model: w.Name, HeadChecksum: headChecksum, Error: style.HeldOutError}
	if style.Generator, err = record.Encode(header, generator.ListParameters().AppendValues(nil)); err != nil {
		return nil, err
	}
	t.statistics.addValue(sha256.Sum256(style.Generator), sketches)
	return style, nil
}

// measureKeptGenerator returns the statistics of a generator and its error after its training, or nil if it is not one for the deposit.
func (t *trainer) measureKeptGenerator(w *workspace, encoded []byte, headChecksum uint32, spectrum *network.Spectrum) (*sketchStatistics, float64) {
	kept, header, err := w.decodeKeptGenerator(encoded)
	if err != nil || header.HeadChecksum != headChecksum {
		return nil, 0
	}
	key := sha256.Sum256(encoded)
	sketches := t.statistics.getValue(key)
	if sketches == nil {
		w.tape.ResetForInference()
		sketches = w.measureSketches(kept, kept.EncodePhotos(w.tape, w.sampleFixedCrops(t.base.samples)), spectrum)
		t.statistics.addValue(key, sketches)
	}
	return sketches, header.Error
}

func encodeFloats(values []float32) []byte {
	encoded := make([]byte, 0, 4*len(values))
	for _, value := range values {
		encoded = binary.LittleEndian.AppendUint32(encoded, math.Float32bits(value))
	}
	return encoded
}

// fittedDeposit is a partner's discriminator in one mix.
type fittedDeposit struct {
	*network.Deposit
	// encoded and embeddings are those of the result of sampleFixedCrops. They belong to the tape of the fit.
	encoded, embeddings *nn.Tensor
	// layerSamples, if not nil, can serve the next fit of the same deposit.
	layerSamples []nn.LayerSample
}

// fitCropCount is that of the fit and of the verdict. Three times as many gain nothing, and 12 cost 0.001 in detail.
const fitCropCount = 20

// sampleFixedCrops returns the crops of the verdict. They are from all samples, because a style may hatch little of the few held-out ones.
func (w *workspace) sampleFixedCrops(samples *sampleSet) *nn.Tensor {
	return samples.sampleRange(w.tape, 0, samples.getCount(), fitCropCount, w.CropSize, rand.New(rand.NewPCG(0, 0))).photos
}

// fitHead returns the discriminator of deposit on the trunk of averaged. No later step reads the trunk of deposit. layerSamples is
// nil, or from an earlier result for the same deposit and samples.
func (w *workspace) fitHead(deposit, averaged *network.Deposit, samples *sampleSet, layerSamples []nn.LayerSample) fittedDeposit {
	w.tape.ResetForInference()
	if !w.isColor() { // Fixed crops would save little here, and raise the cost of averaging from 5% to 6% of the error.
		crops := samples.sampleBatch(w.tape, fitCropCount, w.CropSize, w.random).photos
		fitted, _, _ := deposit.FitHead(w.tape, averaged, crops, deposit.SampleLayers(w.tape, crops))
		encoded := fitted.EncodePhotos(w.tape, w.sampleFixedCrops(samples))
		return fittedDeposit{Deposit: fitted, encoded: encoded, embeddings: fitted.EmbedEncoded(w.tape, encoded)}
	}
	if layerSamples == nil {
		layerSamples = deposit.SampleLayers(w.tape, w.sampleFixedCrops(samples))
		w.tape.ResetForInference()
	}
	fitted, encoded, embeddings := deposit.FitHead(w.tape, averaged, w.sampleFixedCrops(samples), layerSamples)
	return fittedDeposit{fitted, encoded, embeddings, layerSamples}
}

// trainPartnerGenerator freezes the critic of d, and trains a generator against d. All weights of the result are finite.
func (w *workspace) trainPartnerGenerator(ctx context.Context, d fittedDeposit, samples *sampleSet) (*network.Generator, error) {
	plan := w.planFullTraining(0.8) // At twice this factor, a generator begins to exploit the critic's errors.
	if w.isColor() {
		plan = w.planShortTraining(w.selectTrainedSpectrum(d))
	}
	d.Critic.ListParameters().SetTrainable(false)
	storage := nn.AcquireTape()
	defer nn.ReleaseTape(storage)
	decoder := w.startDecoderTraining(d.Deposit, samples, plan, storage)
	generator, err := decoder.generator, w.runSteps(ctx, 0, plan.stepCount, func(step int) { decoder.runStep(step) })
	if values := generator.ListParameters().AppendValues(nil); record.CheckValues(values, len(values)) != nil {
		generator = w.newGenerator() // Huge weights made the training diverge. That is a poor result, and no reason to retry.
	}
	return generator, err
}

func (c *Config) decodeKeptGenerator(encoded []byte) (*network.Generator, keptHeader, error) {
	var header keptHeader
	values, err := record.Decode(encoded, &header)
	if err != nil {
		return nil, header, err
	}
	if header.Model != c.Name {
		return nil, header, fmt.Errorf("the generator is of model %q, expected %q", header.Model, c.Name)
	}
	generator := c.newGenerator()
	return generator, header, loadParameters(generator.ListParameters(), values)
}

// verifySketches returns the quality verdict of a generator, without the generator.
func (w *workspace) verifySketches(sketches *sketchStatistics, d fittedDeposit) *training.PartnerStyle {
	measured := w.measureDepositFit(sketches, d)
	return &training.PartnerStyle{HeldOutError: measured.Error, QualityProblem: measured.describePartnerProblem()}
}

// AssembleGenerator implements training.DepositTrainer.
func (t *trainer) AssembleGenerator(ctx context.Context, members []training.Member) (*apiv1.GeneratorResult, error) {
	task := &apiv1.GeneratorTask{Model: t.config.Name}
	for index, member := range members {
		if isOwn := isOwnStyle(index, member.MemberStyle); isOwn != (member.Partner == nil) {
			return nil, fmt.Errorf("member %d (%s) must have a partner's generator if and only if it is not the first and has no base",
				index, member.GetLabel())
		}
		task.Members = append(task.Members, member.MemberStyle)
	}
	return t.buildGenerator(ctx, task, nil, func(_ context.Context, index int, result *apiv1.StyleResult) (drawer, error) {
		partner := members[index].Partner
		result.HeldOutError, result.QualityProblem = partner.HeldOutError, partner.QualityProblem
		generator, _, err := t.config.decodeKeptGenerator(partner.Generator)
		return generator, err
	})
}
