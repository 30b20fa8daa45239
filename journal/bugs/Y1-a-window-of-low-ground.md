# A window on a field was refused as being in other units

A tester of the new fixes learned with heights as the guide, and labeled a window on a field of that very scene. It was refused.

**Cause.** [The fix for windows](L8-the-unfamiliar-share-of-a-window.md) checked a window's units by the rule for whole images, by which values of a twenty-fifth of the usual size are too small.

**Fix.** A window passes if nearly all its values lie within the limits that the weights keep for each band. The whole image is checked as before.

**Tests.** `test_a_window_of_low_ground_is_not_in_other_units`.

**Cost.** A window in smaller units passes if those fall within the limits, and the rest of its image is sound.
