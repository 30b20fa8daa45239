# Q40: A copy of a `.vrt` in another folder loses its pieces

**Who found it.** A tester who reproduced the known limits.

**How it shows.** GDAL copies the index to another folder, with the paths of the old pieces. Two runs later, reading it gives an error.

**The cause.** Such a copy holds no pixels, and leaves no trace beside OUT.

**Open.** We checked the argument that nothing can be done. Times of access are often off, and a mere look sets them. To delete no piece would fill the disk of every nightly run. Pieces under lasting names would make the copy show a later map without an error, which is worse. There is nothing to refuse either, since the run that deletes cannot tell this case from any other.

**A second check, with an attempt.** A fixer who had not written this traced GDAL 3.10, in search of anything that a copy leaves behind. It opens the index, a piece and that one's folder, all for reading. A plain reading of the map opens exactly the same, so even exact times of access would keep the pieces of every map that anybody has looked at. No hard link is made whose count could tell, and a store shows no readings at all. The two histories leave the same storage, so no rule can delete in one and keep in the other. The argument stands.

**Test.** `test_a_copy_of_an_index_in_another_folder_keeps_its_pieces`.
