# Single bugs

Each page tells how a bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost.

On the site, which `make docs` serves, a list of all pages follows here.
