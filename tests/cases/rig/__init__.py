"""What the cases share. Every module builds on `base`."""
