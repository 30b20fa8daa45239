# M9. A certificate did not prove the bound

**How it showed.** With 33 or 65 labels and a table that is not 0 on its diagonal, `tools/check.py` proved a weaker bound than was reported. The bound itself was true.

**The cause.** The lanes beyond the last label took part in the complement of a message.

**The fix.** They are zeroed first. `seamline audit` uses the same code.

**The tests.** `test_bounds.py`: a certificate proves the reported bound.

**The cost.** None.
