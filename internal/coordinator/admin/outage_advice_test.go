package admin

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRecoveryIsAdvisedOnlyIfANodeIsUnreachable(t *testing.T) {
	t.Parallel()
	electing, unreachable := NodeReport{Health: "unavailable"}, NodeReport{Health: "unreachable"}
	assert.NotContains(t, explainOutage([]NodeReport{electing, electing, electing}).Error(), "cluster recover")
	assert.ErrorContains(t, explainOutage([]NodeReport{electing, unreachable, unreachable}), "cluster recover")
}
