"""The groups of `scripts/measure.py`. Each returns its Markdown tables."""
