package policy

// This file lets a home that lacks records tell whether its style is the one that the coordinator shares under that name. A style's digest
// changes with every pair, so the commit point's digests also have a reference for each shared named style, with its generation and
// keyed hashes of a few pairs.

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	// sampleReferencePrefix precedes the style's name.
	sampleReferencePrefix = "#sample-"
	// maxSamplePairCount lets a home that knows half of a style's pairs miss all of them with a probability of 2^-8.
	maxSamplePairCount = 8
	generationBytes    = 4
)

// sampleMatch is the result of comparing a home's style with the commit point's sample.
type sampleMatch int

const (
	// sampleUnavailable means that the commit point has no sample under Input.ScanKey.
	sampleUnavailable sampleMatch = iota
	sampleOverlapping
	sampleDisjoint
)

// encodeSample returns the hash of keyCheckItem, and then those of items.
func encodeSample(key []byte, items []string) (encoded []byte) {
	mac := hmac.New(sha256.New, key)
	for _, item := range slices.Concat([]string{keyCheckItem}, items) {
		encoded = binary.BigEndian.AppendUint64(encoded, hashItem(mac, item))
	}
	return encoded
}

// findStoredSample returns zero values if the commit point has no sample of style.
func (p *Policy) findStoredSample(style string) (generation uint32, sample []byte) {
	reference := findStyleDigest(p.Point.GetLog().GetDigests().GetStyles(), sampleReferencePrefix+style)
	if len(reference) < generationBytes {
		return 0, nil
	}
	return binary.BigEndian.Uint32(reference), reference[generationBytes:]
}

// listSampleReferences returns the samples of the named styles that sharing shares. It keeps the stored one of a style whose pairs the home
// cannot verify.
func (p *Policy) listSampleReferences(sharing *apiv1.Sharing) (references []*apiv1.StyleDigest) {
	for _, style := range ListStyleNames(sharing)[1:] {
		generation, sample := p.findStoredSample(style)
		if len(p.ScanKey) > 0 && !IsPrivate(p.Sharing, style) && p.hasVerifiedPairs(style) {
			if items := p.Membership.ListItemsInUse(style); len(items) > 0 {
				generation, sample = p.GetGeneration(style), encodeSample(p.ScanKey, items[:min(len(items), maxSamplePairCount)])
			}
		}
		if len(sample) > 0 && !IsPrivate(sharing, style) {
			encoded := append(binary.BigEndian.AppendUint32(nil, generation), sample...)
			references = append(references, &apiv1.StyleDigest{Style: sampleReferencePrefix + style, Pairs: encoded})
		}
	}
	return references
}

// compareSample counts every pair that the home's present style of that name has or had.
func (p *Policy) compareSample(style string) sampleMatch {
	_, sample := p.findStoredSample(style)
	hashes, hasSameKey := bytes.CutPrefix(sample, encodeSample(p.ScanKey, nil))
	if !hasSameKey || len(hashes)%conditionBytes != 0 {
		return sampleUnavailable
	}
	isSampled := map[uint64]bool{}
	for encoded := range slices.Chunk(hashes, conditionBytes) {
		isSampled[binary.BigEndian.Uint64(encoded)] = true
	}
	mac := hmac.New(sha256.New, p.ScanKey)
	if slices.ContainsFunc(p.Membership.ListKnownItems(style), func(item string) bool { return isSampled[hashItem(mac, item)] }) {
		return sampleOverlapping
	}
	return sampleDisjoint
}

// hasSharedPairs reports whether the commit point shows that the home's style is the one that the coordinator shares. Without a sample, that
// needs exactly the pairs of the digest.
func (p *Policy) hasSharedPairs(style string) bool {
	if match := p.compareSample(style); match != sampleUnavailable {
		return match == sampleOverlapping
	}
	return bytes.Equal(computeStyleDigest(p.Membership, style).GetPairs(), findStyleDigest(p.Point.GetLog().GetDigests().GetStyles(), style))
}

// listUnobservedReplacements returns the styles that the coordinator shares by a decision that the home lacks, and whose first pairs in this
// home are uncommitted and not in the sample. The home has never seen the replaced pairs, so no scan withdraws such a style.
func (p *Policy) listUnobservedReplacements() []string {
	if p.Membership == p.committed.membership {
		return nil
	}
	return slices.DeleteFunc(ListStyleNames(p.Point.GetSharing())[1:], func(style string) bool {
		return !IsPrivate(p.Sharing, style) || IsPrivate(p.Point.GetSharing(), style) || len(p.Membership.ListItemsInUse(style)) == 0 ||
			len(p.committed.membership.ListKnownItems(style)) > 0 || p.compareSample(style) != sampleDisjoint
	})
}
