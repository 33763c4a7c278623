package model

import "golang.org/x/sys/cpu"

func init() {
	if cpu.X86.HasAVX512F && cpu.X86.HasBMI2 {
		kernels = kernelSet{
			compactNonzeroAVX512, expandNonzeroAVX512, splitSignsAVX512, mergeSignsAVX512, shiftOutBitsAVX512, shiftInBitsAVX512,
			sumSquaresAVX512, addScaledAVX512, divideRoundedAVX512,
		}
	}
}

func compactNonzeroAVX512(target *levelBuffer, plane *bitmap, source []int32, decrement int32) int
func expandNonzeroAVX512(target []int32, plane *bitmap, source []int32, increment int32)
func splitSignsAVX512(values []int32, signs *bitmap) uint64
func mergeSignsAVX512(values []int32, signs *bitmap)
func shiftOutBitsAVX512(values []int32, plane *bitmap)
func shiftInBitsAVX512(values []int32, plane *bitmap)
func sumSquaresAVX512(values []int32) uint64
func addScaledAVX512(target, levels []int32, step int32)
func divideRoundedAVX512(target, source []int32, by divisor)
