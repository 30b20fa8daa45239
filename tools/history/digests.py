"""The record holds a short hash in place of each answer."""
import hashlib


def fingerprint(data):
    return hashlib.sha256(data).hexdigest()[:24]
