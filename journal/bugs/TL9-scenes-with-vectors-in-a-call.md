# TL9. `seamline.learn` refused scenes with vector annotations

**Found by** a tester of the clients.

**How it showed.** The command learned from a folder of such scenes. The function refused it, and so did the command if the folder was itself the scene.

**Cause.** Only the command drew the scenes' annotations, and it looked only one folder down.

**Fix.** Calls draw them by the same `Drawing.scenes`, also for `validate=` and through a `Client`. A folder that holds no scenes may be one.

**Test.** `test_scenes_may_have_vector_annotations_in_a_call_and_alone`.

**Cost.** A call lists each scene's folder once more.
