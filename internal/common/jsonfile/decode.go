package jsonfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode decodes content into value. It accepts a byte order mark, UTF-16 as PowerShell writes it, and 3.0 for 3. It
// refuses a repeated key, which encoding/json would resolve silently, and an unknown one if isStrict is set.
func Decode(content []byte, value any, isStrict bool) error {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), bytes.Clone(content))
	if err != nil {
		return err
	}
	if len(bytes.TrimSpace(content)) == 0 {
		return errors.New("the file is empty")
	}
	if syntaxErr, isSyntaxErr := errors.AsType[*json.SyntaxError](json.Unmarshal(content, new(json.RawMessage))); isSyntaxErr {
		return fmt.Errorf("line %d is not valid JSON: %w", findLine(content, syntaxErr.Offset), syntaxErr)
	}
	tokens := json.NewDecoder(bytes.NewReader(content))
	tokens.UseNumber()
	if err := normalizeValue(tokens, content); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	if isStrict {
		decoder.DisallowUnknownFields()
	}
	err = decoder.Decode(value)
	if typeErr, isTypeErr := errors.AsType[*json.UnmarshalTypeError](err); isTypeErr {
		return fmt.Errorf("%s: got %s, expected %s", cmp.Or(typeErr.Field, "top level"), typeErr.Value,
			describeType(typeErr.Type))
	}
	return err
}

func findLine(content []byte, offset int64) int {
	return 1 + bytes.Count(content[:offset], []byte("\n"))
}

// normalizeValue reads the next value of content, which is valid JSON, and overwrites each fraction of zeros with spaces.
func normalizeValue(tokens *json.Decoder, content []byte) error {
	token, err := tokens.Token()
	if number, isNumber := token.(json.Number); isNumber {
		if _, fraction, hasFraction := strings.Cut(number.String(), "."); hasFraction && strings.Trim(fraction, "0") == "" {
			copy(content[int(tokens.InputOffset())-len(fraction)-1:], strings.Repeat(" ", len(fraction)+1))
		}
	}
	if _, isContainer := token.(json.Delim); !isContainer {
		return err
	}
	for keys := map[json.Token]bool{}; tokens.More(); {
		if token == json.Delim('{') {
			key, _ := tokens.Token()
			if keys[key] {
				return fmt.Errorf("line %d: key %q appears twice in one object", findLine(content, tokens.InputOffset()), key)
			}
			keys[key] = true
		}
		if err := normalizeValue(tokens, content); err != nil {
			return err
		}
	}
	_, err = tokens.Token()
	return err
}

func describeType(expected reflect.Type) string {
	switch zero := reflect.Zero(expected); {
	case zero.CanInt(), zero.CanUint():
		return fmt.Sprintf("a whole number without quotes (%s)", expected.Kind())
	case zero.CanFloat():
		return "a number without quotes"
	case expected.Kind() == reflect.Slice:
		return "an array"
	case expected.Kind() == reflect.Struct, expected.Kind() == reflect.Map:
		return "an object"
	default:
		return "a " + expected.Kind().String()
	}
}
