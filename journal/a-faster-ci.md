# A faster CI
