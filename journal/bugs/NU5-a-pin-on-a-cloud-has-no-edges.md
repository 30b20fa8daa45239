# NU5. Under weights, a pin on a cloud had no edges

**Found by** a tester of numbers.

**How it showed.** With `--hold` on a cloudy date, a series scored -917. Without it the same model had a proven bound of -2,433, though holding only rules labelings out.

**The cause.** Pinned pixels were filled before the clouds were looked for. So they were no clouds, and their edges were never restored.

**The fix.** Which edges are hidden is now asked of the date's source, before any pin. Pins still count as data when it comes to the holes that all dates share. [NU10](NU10-a-cloud-erases-roads-under-weights.md) says which strengths the edges get, and [NU11](NU11-a-bias-fills-a-cloud.md) why such a pin takes no bias.

**The test.** `tests/maps/test_clouds.py::test_to_hold_a_cloudy_date_at_its_own_labels_changes_no_score`. Each run's score must be within the other's bound.

**What it cost.** Nothing beyond NU10.
