"""What can go wrong. Each message names the cause and the fix."""


class Error(Exception):
    """Whatever Seamline raises."""


class Failed(Error, RuntimeError):
    """The work was begun and could not be finished, or the job was cancelled."""


class BadInput(Error, ValueError):
    """The input or the call is wrong, and would be wrong anywhere."""


class Refused(Error):
    """The job is sound, but there is too little memory or disk for it."""


class NotConverged(UserWarning):
    """The job stalled or reached its round limit. Its result is the best that it found, and its bound is true."""
