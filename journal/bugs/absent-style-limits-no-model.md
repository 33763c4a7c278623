# The published size of a partner's absent style limited no model

files6/02, found by an independent tester (a model).

- **Symptom.** While the 16-pixel `styles/anna` was an empty mount point, a mix with it got `sketch32-v2`.
- **Cause.** `limitModel` read the list from which `removeAbsentStyles` had removed the style.
- **Fix.** The catalogue keeps the image sizes of all published styles.
- **Cost.** A partner that still runs 178d49d publishes 16 for an emptied definition (files6/01), and that now limits the model.
- **Test.** `TestAbsentStyleOfAPartnerLimitsTheDefaultModel`.
