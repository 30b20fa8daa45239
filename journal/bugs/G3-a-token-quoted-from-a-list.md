# G3: a token quoted from a list

**Found by** a tester of access and load.

**How it showed.** A user named a `.txt` under a root as the model. The error quoted its line, `export SEAMLINE_TOKEN=...`, as the name of a missing raster.

**Cause.** Any text file passes for a list of rasters, and errors name the raster. The guard against secrets knew only a first line that was exactly a token.

**Fix.** A node gives one fixed message for whatever is wrong with a text file, unless every line of it is a raster's name. So it shows neither a token nor a password. The first version quoted no list at all, which an older test's control rightly caught: a real list should name its missing tile. The program opens a list on the user's own machine first, and there the cause is still told. Besides, the guard now looks for a token anywhere in a small file's decoded text, which covers the parsers of JSON, XML and UAI.

**Tests.** `test_a_node_quotes_no_line_of_a_text_file`, `test_no_root_opens_a_file_with_a_token_anywhere_in_it`.

**Cost.** A node reads a file of up to 16 KiB twice. Over plain HTTP, a list with a line that is no raster's name gets a vaguer message.
