package state

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

// ReadOriginUnixMs returns the time of the consortium's first audit event after its first tick, which every later backup holds. It
// returns 0 if that time is unknown, as after the restore of a backup without events.
func ReadOriginUnixMs(store kv.Reader) (int64, error) {
	for number := uint64(1); ; number++ {
		event, err := readRecord[apiv1.AuditEvent](store, newKey(auditEventPrefix, number))
		if event == nil || event.Action == apiv1.AuditAction_AUDIT_ACTION_RESTORE {
			return 0, err
		} else if event.UnixMs != 0 {
			return event.UnixMs, nil
		}
	}
}

// CheckOrigin refuses the home of a studio whose originUnixMs is that of another consortium, or if mustBeKnown, may be.
func CheckOrigin(store kv.Reader, originUnixMs int64, mustBeKnown bool) error {
	switch actualUnixMs, err := ReadOriginUnixMs(store); {
	case err != nil:
		return err
	case originUnixMs != 0 && actualUnixMs != 0 && actualUnixMs != originUnixMs:
		return apiv1.NewInvalidRequest("the token's consortium was not restored from a backup of this home's consortium: " +
			"join with another --home")
	case mustBeKnown && (originUnixMs == 0 || actualUnixMs == 0):
		return apiv1.NewInvalidRequest("nothing shows that the token's consortium was restored from a backup of this home's consortium: " +
			"add --same-consortium if its administrator confirms that, or else join with another --home")
	}
	return nil
}
