# RD2. A sparse guide gave other bits than a dense one

**Found by** a tester of formats and stores.

**How it showed.** Wrong answer. The same guide, written with and without `SPARSE_OK`, had a mean square of 699.45 against 684.49, and 159 labels differed.

**Cause.** The search for windows with contrast gave up by the number of windows that it had read, and a file that knows its blanks reads fewer.

**Fix.** It counts all the windows of its lattice. That alone would end the search of a vast, nearly empty mosaic at its first find, and give one site the whole sample. To drop the patience instead would read a hundred times more of a dense file. So the patience holds for lattices of up to 2^20 windows, in every layout, and for none beyond. A dense file gets that far only if a million windows have shown nothing.

**Test.** `a_search_finds_the_same_windows_whether_or_not_the_blanks_are_known`.

**Cost.** A sparse guide with data on under a hundredth of its frame may be sampled in fewer windows than before, as its dense twin always was.
