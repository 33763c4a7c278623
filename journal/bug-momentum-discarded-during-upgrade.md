# A node of 1dd2685 discards the momentum of a new model

load3/01, found by an independent tester (a model). **Open; no fix was tried.**

During the upgrade from 1dd2685, 12 of 12 registrations with a momentum exited with 0 and stored the immutable model without it.

The old node drops the unknown field, and `RegisterModel` in the administrator's client does not check the feature level. It could read the
level first, and refuse a momentum below level 2.
