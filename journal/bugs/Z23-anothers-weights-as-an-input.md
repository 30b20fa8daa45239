# Z23: another user's published weights are still anybody's input

**Kind:** security. Promise 121, as for Q34. **Found by** a tester of recoveries. **Caused by a fix:** no; d1b66c64 is incomplete.

**Steps.** Ada's detached `learn` publishes `weights.json` under a root. She shares nothing, and the file has mode 600. Bob posts a job with `"reading": {"weights": ".../weights.json"}` and any features.

**Expected.** The refusal that her map gets: "is the result of a job of ada's that is not shared with you".

**Got.** 200. The node reads her result with its own rights, and Bob's job labels with her model. A warm start and a graph's weights are read in the same way, which was not tried.

**Cause.** `FileSurvey::of` visits `Model::files` and `About::inputs`. For `Input::Named`, the node has by then read `Reading::weights`, and put its content into the spec. So that file is in neither list.

**Likeliest fix.** For a named model, survey the names in the request's `Reading` too: `weights`, `legend` and `evidence`. Do it before `Service::check` opens them, since its errors can quote their content.

**Test.** `test_published_weights_are_an_input_only_for_those_who_see_their_job`.

**Fixed.** The survey visits the weights of a named model too. It does so after the check, whose errors may still tell of the weights' classes.
