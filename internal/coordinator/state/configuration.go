package state

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	hourMs = uint64(time.Hour / time.Millisecond)
	dayMs  = 24 * hourMs
	// maxSettingValue, 100 years in milliseconds, keeps sums of logical times far from overflow.
	maxSettingValue = 36500 * dayMs
)

func newDefaultSettings() *apiv1.Settings {
	return &apiv1.Settings{
		OfflineTimeoutMs:      5000,
		AbsenceTimeoutMs:      72 * hourMs,
		MaxRoundDurationMs:    2 * hourMs,
		WeightRetentionMs:     7 * dayMs,
		ReceiptRetentionMs:    730 * dayMs,
		MaxConcurrentMixCount: 100,
		MaxQueuedMixCount:     10_000,
	}
}

func (t *transaction) updateSettings(update *apiv1.Settings) error {
	settings := proto.CloneOf(t.globals.Settings)
	proto.Merge(settings, update)
	fields := settings.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if err := checkSetting(settings.ProtoReflect(), fields.Get(index)); err != nil {
			return err
		}
	}
	if settings.OfflineTimeoutMs < minOfflineTimeoutMs {
		return apiv1.NewInvalidRequest("offline_timeout_ms is %d and must be at least %d, or the loss of a node would "+
			"take its studios offline",
			settings.OfflineTimeoutMs, minOfflineTimeoutMs)
	}
	if changes := findChangedSettings(t.globals.Settings, settings); proto.Size(changes) > 0 {
		t.recordAuditEvent(&apiv1.AuditEvent{Action: apiv1.AuditAction_AUDIT_ACTION_UPDATE_SETTINGS, Settings: changes})
	}
	t.globals.Settings = settings
	resetTimers(t.liveMixes)
	t.correctDropTimes()
	return nil
}

// findChangedSettings returns the fields of next that differ from previous.
func findChangedSettings(previous, next *apiv1.Settings) *apiv1.Settings {
	changes := proto.CloneOf(next)
	previous.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if value.Equal(next.ProtoReflect().Get(field)) {
			changes.ProtoReflect().Clear(field)
		}
		return true
	})
	return changes
}

func checkSetting(settings protoreflect.Message, field protoreflect.FieldDescriptor) error {
	if value := settings.Get(field).Uint(); value > maxSettingValue {
		return apiv1.NewInvalidRequest("%s is %d and must be at most %d", field.Name(), value, maxSettingValue)
	}
	return nil
}

func (t *transaction) registerModel(registered *apiv1.Model) error {
	prefix := byte(modelPrefix)
	if t.hasLevel2() {
		prefix = level2ModelPrefix
	}
	layout, err := model.NewLayout(interpretModel(registered, prefix))
	if err != nil {
		return apiv1.NewInvalidRequest("%v", err)
	}
	if isRegistered, err := t.CheckRegistration(layout); isRegistered || err != nil {
		return err
	}
	name := registered.Manifest.Name
	t.layouts[name] = layout
	t.writeRecord(newKey(prefix).addName(name), registered)
	t.recordAuditEvent(&apiv1.AuditEvent{Action: apiv1.AuditAction_AUDIT_ACTION_REGISTER_MODEL, Subject: name})
	return nil
}

// CheckRegistration reports whether this very model is registered, or returns the refusal that its registration would get.
func (m *Machine) CheckRegistration(layout *model.Layout) (isRegistered bool, err error) {
	name := layout.GetManifest().Name
	existing := m.layouts[name]
	if existing != nil && !bytes.Equal(existing.GetDigest(), layout.GetDigest()) {
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MODEL_EXISTS,
			"model %q is registered with another manifest or other weights; give the changed model a new name", name)
	}
	if err := model.CheckTensorNames(layout.GetManifest()); err != nil && existing == nil && m.hasLevel2() {
		return false, apiv1.NewInvalidRequest("%v", err)
	}
	return existing != nil, nil
}

// interpretModel returns a model that is stored under prefix without the fields that its feature level did not know.
func interpretModel(stored *apiv1.Model, prefix byte) *apiv1.Model {
	if prefix == modelPrefix && stored.GetManifest().GetMomentumPermille() != 0 {
		stored = stored.CloneVT()
		stored.Manifest.MomentumPermille = 0
	}
	return stored
}

// IsRetired reports whether new mixes of the model are refused.
func (m *Machine) IsRetired(modelName string) bool {
	return slices.Contains(m.globals.RetiredModels, modelName)
}

func (t *transaction) retireModel(name string) error {
	if _, err := t.GetLayout(name); err != nil || t.IsRetired(name) {
		return err
	}
	t.globals.RetiredModels = append(t.globals.RetiredModels, name)
	for _, live := range sortMixes(t.liveMixes) {
		if live.Spec.Request.Model == name && !live.Status.State.IsFinal() {
			t.endMix(live, apiv1.MixState_MIX_STATE_FAILED, fmt.Sprintf("model %s was retired; request the mix again", name))
		}
	}
	return nil
}
