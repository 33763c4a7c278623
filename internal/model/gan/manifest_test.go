package gan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model"
)

// Clusters register a model, and studios store its generators, by its name. A change of these values needs a new name.
func TestDefinitionsAndWeightCountsArePinned(t *testing.T) {
	var actual []string
	for index, config := range listConfigs() {
		layout, err := model.NewLayout(ListDefinitions()[index])
		require.NoError(t, err)
		_, teacher := config.newTeacher()
		discriminator := config.newInitialDiscriminator()
		actual = append(actual, fmt.Sprintf("%s %x trunk %d head %d teacher %d generator %d", config.Name, layout.GetDigest()[:4],
			discriminator.ListTrunk().CountValues(), discriminator.ListHead().CountValues(),
			teacher.ListParameters().CountValues(), config.newGenerator().ListParameters().CountValues()))
	}
	require.Equal(t, []string{
		"sketch16-v2 174256b9 trunk 9472 head 7618 teacher 13648 generator 13648",
		"sketch32-v2 4debdcc3 trunk 22016 head 10082 teacher 47680 generator 15808",
		"sketch128-v2 b839add2 trunk 33024 head 10018 teacher 126260 generator 43008",
		"sketch256-v2 8a508188 trunk 33024 head 10018 teacher 126260 generator 43008",
	}, actual)
}
