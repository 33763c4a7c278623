package mirror

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
)

// bucketCount makes a comparison cost 32 KB, and a difference the listing of a 4,096th of the home.
const bucketCount = 4096

// itemKey identifies an item of a replica.
type itemKey struct {
	collection int
	key        string
}

// index has a digest of each item. The digest of a bucket is the exclusive or of those of its items.
type index struct {
	bucketDigests [bucketCount]uint64
	buckets       [bucketCount]map[itemKey]uint64
}

func (k itemKey) getBucket() uint32 { return crc32.ChecksumIEEE([]byte(k.key)) % bucketCount }

// getDigest returns 0 for an absent item.
func (x *index) getDigest(item itemKey) uint64 { return x.buckets[item.getBucket()][item] }

// putItem records the version of an item, which is nil if the item is absent.
func (x *index) putItem(item itemKey, version []byte) {
	bucket := item.getBucket()
	x.bucketDigests[bucket] ^= x.buckets[bucket][item]
	if delete(x.buckets[bucket], item); version == nil {
		return
	}
	hash := sha256.New()
	hash.Write(binary.AppendUvarint([]byte{byte(item.collection)}, uint64(len(item.key))))
	hash.Write([]byte(item.key))
	hash.Write(version)
	if x.buckets[bucket] == nil {
		x.buckets[bucket] = map[itemKey]uint64{}
	}
	x.buckets[bucket][item] = binary.LittleEndian.Uint64(hash.Sum(nil)) | 1
	x.bucketDigests[bucket] ^= x.buckets[bucket][item]
}
