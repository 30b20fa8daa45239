# T705: the checker drops a table's fractions

**Open. Found by** random tables of penalties, of which three had the factor 0.3.

`check.Grid` casts `penalty.npy` to whole numbers, though the engine now takes fractions there. So it checks another model, and rejected all three jobs. The engine was right: NumPy's score of each labeling lay between the reported score and the bound.

The score needs only the table's own type. To check a certificate, `in_steps` must also scale the table as the engine does. Until then nothing outside the engine checks the certificate of such a model.

`test_the_checker_charges_a_penalty_with_its_fraction` is expected to fail.
