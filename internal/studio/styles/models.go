package styles

import (
	"cmp"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// imageSizeTable holds Status.ImageSize by style, so that it is known while the files are absent.
var imageSizeTable = records.NewTable[int]("style-image-sizes")

// measureStyle sets the style's image size, unless no file can be read, and returns its default model.
func (s *state) measureStyle(styleName string, snapshot StyleSnapshot) training.Model {
	previousSize := s.getView().findStyle(styleName).imageSize
	imageSize := cmp.Or(snapshot.SelectImageSize(listImageSizes(s.config.Models)), previousSize)
	if imageSize != previousSize {
		s.updateView(func(next *view) { next.getStyle(styleName).imageSize = imageSize })
		if err := s.config.Records.Update(func(batch *records.Batch) error {
			imageSizeTable.Put(batch, styleName, imageSize)
			return nil
		}); err != nil {
			s.config.Logger.Warn("cannot store a style's image size", "error", err)
		}
	}
	return s.config.selectDefaultModel(imageSize)
}

func (c *Config) selectDefaultModel(imageSize int) training.Model {
	if len(c.PreparedModels) > 0 {
		return c.findModel(c.PreparedModels[0])
	}
	return c.selectMethod(findModelBySize(c.Models, imageSize), true)
}

// selectMethod returns the model of the size of sized that has deposits if they are possible and the owner has prepared no other, and
// otherwise the one with live rounds. It returns sized if that model does not exist.
func (c *Config) selectMethod(sized training.Model, allowsDeposits bool) training.Model {
	if c.GetFeatureLevel != nil {
		level := c.GetFeatureLevel()
		allowsDeposits = allowsDeposits && (level == 0 || level >= 4)
	}
	if sized.UsesDeposits() == allowsDeposits || allowsDeposits && slices.Contains(c.PreparedModels, sized.GetName()) {
		return sized
	}
	for _, candidate := range c.Models {
		if candidate.ImageSize == sized.ImageSize && candidate.UsesDeposits() == allowsDeposits {
			return candidate
		}
	}
	return sized
}

// SelectMethod is Config.selectMethod for the name of a built-in model.
func (c catalog) SelectMethod(name string, allowsDeposits bool) string {
	return c.config.selectMethod(c.config.findModel(name), allowsDeposits).GetName()
}

// updateDefaultModels follows the cluster's feature level.
func (v *view) updateDefaultModels() {
	for _, target := range v.styles {
		if target.revision == nil {
			continue
		}
		name := v.config.selectDefaultModel(v.config.findModel(target.revision.defaultModel).ImageSize).GetName()
		if name != target.revision.defaultModel {
			target.revision = new(*target.revision)
			target.revision.defaultModel = name
		}
	}
}

// findModel takes the name of one of Models.
func (c *Config) findModel(name string) training.Model {
	return c.Models[slices.IndexFunc(c.Models, func(candidate training.Model) bool { return candidate.GetName() == name })]
}

// LimitModel returns the default model name, or the largest smaller one that does not exceed maxImageSize. It leaves a default
// that the owner has chosen.
func (c catalog) LimitModel(name string, maxImageSize int) string {
	limited := training.Model{}
	for _, candidate := range c.config.Models {
		if candidate.ImageSize <= maxImageSize && candidate.ImageSize > limited.ImageSize {
			limited = candidate
		}
	}
	if len(c.config.PreparedModels) > 0 || limited.ImageSize == 0 || limited.ImageSize >= c.config.findModel(name).ImageSize {
		return name
	}
	return limited.GetName()
}

// SelectModelBySize returns the model whose image size suits a style's files.
func SelectModelBySize(models []training.Model, snapshot StyleSnapshot) training.Model {
	return findModelBySize(models, snapshot.SelectImageSize(listImageSizes(models)))
}

// findModelBySize returns the smallest model if none has imageSize.
func findModelBySize(models []training.Model, imageSize int) training.Model {
	sizes := listImageSizes(models)
	if !slices.Contains(sizes, imageSize) {
		imageSize = slices.Min(sizes)
	}
	return models[slices.Index(sizes, imageSize)]
}

func listImageSizes(models []training.Model) (sizes []int) {
	for _, candidate := range models {
		sizes = append(sizes, candidate.ImageSize)
	}
	return sizes
}

// IsDiscarded reports whether a training of the named model with these sources has a parent that the model no longer uses. An earlier
// release shortened such a training, so neither its base nor its deposit is current.
func (c catalog) IsDiscarded(modelName string, sources []*apiv1.PairSource) bool {
	return c.config.isDiscarded(modelName, sources)
}

func (c *Config) isDiscarded(modelName string, sources []*apiv1.PairSource) bool {
	return len(sources) > 1 && slices.ContainsFunc(c.Models, func(candidate training.Model) bool {
		return candidate.GetName() == modelName && candidate.IgnoresParent
	})
}
