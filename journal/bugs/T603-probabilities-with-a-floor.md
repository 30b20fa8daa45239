# T603. Probabilities with a floor are taken for a product

**Found by** a tester of bands. **Kind:** a false refusal with harmful advice, in no release.

**Steps.** Label `np.clip(p, 1e-3, 1)` of 180 classes, of which most are absent. The error advised `--bands 1-30`, which drops real classes.

**Cause.** The floor raises the sum of all bands to 1.18, while the present classes and a few neighbours still add up to 1.

**Fix.** The floor is read from the sample, as the first percentile of the pixels' least values. The sum of all bands may exceed its total by that much for each band. A label, a confidence or a second network adds far more. The advice for a real product now takes in the neighbouring bands that stay at the floor.

**Not chosen.** To ignore every band below 2% of the total would also ignore a label of three classes beside percent.

**What is left.** A product is not noticed if the floor alone takes every run of its classes over 2% beyond the total.

**Tests.** The two on a floor in `tests/python/test_selected_bands.py`.
