# X406. The fingerprint missed edits of the user's own code

**Found by** a tester who attacked the fix of [Q42](Q42-another-network-under-one-version.md).

**How it showed.** Old windows stayed after an edit behind `import proj.masks`, an import within the function, slots or a cached property.

**Cause.** The walk entered none of these.

**Fix.** It does. A package that the function imports itself counts by its source, since importing it could load a model. The weights of a traced TorchScript module are still unseen, as part of a library's object.

**Tests.** `test_a_change_in_the_users_package_is_noticed` and `test_a_change_is_noticed_wherever_the_network_keeps_it`.

**Cost.** None beyond that fix's.
