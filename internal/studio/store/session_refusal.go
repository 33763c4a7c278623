package store

import "bytes"

var sessionRefusalKey = makeTextKey(prefixEventState, "session refusal")

// GetSessionRefusal returns the message of the latest PutSessionRefusal, or "" if that was for another key.
func (s *Store) GetSessionRefusal(keyFingerprint []byte) (string, error) {
	value, err := s.getValue(sessionRefusalKey)
	if message, hasSameKey := bytes.CutPrefix(value, keyFingerprint); hasSameKey {
		return string(message), err
	}
	return "", err
}

// PutSessionRefusal durably records why the coordinator has refused the studio's key, or with "" that it has accepted it. It
// writes only a change.
func (s *Store) PutSessionRefusal(keyFingerprint []byte, message string) error {
	if stored, err := s.GetSessionRefusal(keyFingerprint); err == nil && stored == message {
		return nil
	}
	if err := s.putValue(sessionRefusalKey, append(bytes.Clone(keyFingerprint), message...)); err != nil {
		return err
	}
	return s.syncDatabase()
}
