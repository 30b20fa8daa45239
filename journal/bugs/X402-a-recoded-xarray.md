# X402. A recoded xarray was told to be recoded

**Found by** a tester who attacked the fix of [I405](I405-class-names-through-rasterio.md).

**How it showed.** `previous=2 - may` was refused for its codes.

**Cause.** xarray keeps attributes through arithmetic, and that fix made us read them.

**Fix.** The refusal stays, since `may + 0` looks the same and has the old codes. It now says to drop the attributes, and the changelog announces it.

**Test.** `test_a_recoded_array_is_told_of_its_attributes`.

**Cost.** None beyond that fix's.
