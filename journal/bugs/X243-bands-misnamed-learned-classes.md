# X243. The bands' names went to the wrong classes of learned weights

**Found by** a tester of the fixes.

**How it showed.** A network's one band was called "water", and plain annotations had 0 for water. The map had the annotations' codes, rightly, but called 0 "not water".

**Cause.** The fix of [L203](L203-learning-drops-the-names-of-the-bands.md) gave weights without a legend the names of the bands. But their classes are the annotations' codes, and learning may take any band to any of them.

**Fix.** That part is undone: the map names no class without a legend. The bands' names still refuse annotations, pins and earlier maps that contradict them.

**Not chosen.** Undoing all of that fix would bring its misread pins back. Naming the classes where the weights seem to keep the bands' order would be a guess, and would leave [X245](X245-an-earlier-map-under-weights.md).

**Test.** `test_the_name_of_a_band_goes_to_no_other_class_of_the_annotations`. The test of L203 demanded the names without a legend. It now demands them with one, and forbids them without.

**Cost.** Names take a legend. Nothing records what plain annotations meant, so pins that name their classes are held to the bands' order even if the annotations had another.
