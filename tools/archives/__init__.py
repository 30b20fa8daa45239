"""The watershed in the layouts of real archives, as objects whose bytes are put together only when they are read."""
