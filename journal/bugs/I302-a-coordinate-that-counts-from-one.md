# I302. A `class` coordinate of 1, 2, 3 took a legend with the values 3, 1, 2

**Found by** a tester of inputs, as a lead.

**How it showed.** The band of class 1 got the code 3.

**Cause.** Numbers from 1 were taken for a mere count, which they are only along the dimension `band`.

**Fix.** Along any other they are codes, which a legend may not shuffle.

**Test.** `test_a_legend_may_not_shuffle_the_codes_of_a_coordinate_that_counts_from_one`.

**Cost.** A coordinate that does only count must be dropped to use such a legend.
