# A reference point that named a group counted as a mistake

A tester of learning and the numbers filled in the group trees where the species could not be told. `areas` gave a map that was right at every point an accuracy of 59%, and moved its oak to a class called 40.

**Cause.** Reference points are read as annotations are, which may name a group. The estimator compares codes.

**Fix.** Such a point is refused. To leave it out would bias the estimate, since doubtful points are not a random share.

**Test.** `test_a_reference_point_must_name_a_class_and_not_a_group`.
