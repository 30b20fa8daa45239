# The manual said that predict applies no scale

A tester of learning and the numbers gave `predict` reflectances in 16 bits with the scale 0.0001. The manual promised the values "unscaled", but the network saw at most 0.976 in place of 9,760.

**Cause.** The sentence first said that the user's function must normalise the values. It got another meaning when it was shortened.

**Tried.** `predict` read the stored numbers. That broke `test_a_network_sees_an_array_as_its_file`: an xarray that has been decoded then gave another map than its own file. It would also have spoilt, without a word, the maps of all who rely on the scale.

**Fix.** Only the manual changes: it says that a stated scale is applied. A network that was trained on the stored numbers still gets others, unless its function undoes the scale.
