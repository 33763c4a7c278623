# A damaged export drew without an error

Found by a tester (a model): 43 of 150 damaged exports drew.

- **Cause.** The safetensors format has no checksum.
- **Fix.** A built-in model's export has `sketchmix_checksum`, the CRC-32 of its weights, which `draw` and `load_generator` verify. A file without it loads as before.
  The header is not covered, so that its default weights and seed stay editable.
- **Tests.** `TestExportWithADamagedWeightIsRefused`, `test_export_with_a_damaged_weight_is_refused`.
