package jsonfile

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

type example struct {
	Name    string             `json:"name"`
	Count   int                `json:"count"`
	Weights map[string]float64 `json:"weights"`
}

const plain = "{\n\"name\": \"1.0\",\n\"count\": 30,\n\"weights\": {\"a\": 1.05, \"b\": 2.0e1}\n}"

func TestFilesAsUsersSaveThemGiveTheSameValue(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	require.NoError(t, err)
	for _, content := range []string{
		plain, "\ufeff" + plain, utf16, strings.ReplaceAll(plain, "\n", "\r\n"), strings.Replace(plain, "30", "30.00", 1),
	} {
		var decoded example
		require.NoError(t, Decode([]byte(content), &decoded, true))
		require.Equal(t, example{"1.0", 30, map[string]float64{"a": 1.05, "b": 20}}, decoded)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for content, expected := range map[string]string{
		" \n":                                  "the file is empty",
		"{\n\"count\": 1,\n}":                  "line 3 is not valid JSON",
		"{} {}":                                "after top-level value",
		`{"count": 2.5}`:                       "count: got number 2.5, expected a whole number",
		`{"weights": {"a": "1"}}`:              "weights: got string, expected a number without quotes",
		"{\"weights\": {\"a\": 1,\n\"a\": 2}}": `line 2: key "a" appears twice`,
		`{"cuont": 1}`:                         `unknown field "cuont"`,
		`[]`:                                   "top level: got array, expected an object",
	} {
		require.ErrorContains(t, Decode([]byte(content), &example{}, true), expected)
	}
	require.NoError(t, Decode([]byte(`{"remarks": 1}`), &example{}, false))
}

func FuzzDecodeAgreesWithTheLibrary(f *testing.F) {
	f.Add([]byte(plain))
	f.Fuzz(func(t *testing.T, content []byte) {
		var expected, actual any
		if Decode(content, &actual, false) == nil && json.Unmarshal(content, &expected) == nil {
			require.Equal(t, expected, actual)
		}
	})
}
