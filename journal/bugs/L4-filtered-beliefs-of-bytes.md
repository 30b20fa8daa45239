# Filtered marginals of byte probabilities were wrong with many classes

A tester of clients and numbers gave the same numbers as bytes and in 16 bits. With `--filter` and 180 classes the beliefs differed by 0.12.

**Cause.** The steps were chosen before the filter, for the costs that bytes can have, up to 6.93 nats. The filter makes floats, whose costs reach 10.5 nats with 180 classes. The solver took those for about 7.1.

**Fix.** The steps are chosen after the filter, and filtered scores get the range of any floats.

**Tests.** `test_filtered_beliefs_of_many_classes_do_not_depend_on_the_type_of_the_file`.

**Cost.** Those marginals have other bits.
