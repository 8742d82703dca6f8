# Journal

One file for each key decision: the problem, the options with their numbers, the choice, and the guesses that were
wrong. "Reasoned" means that nothing was built to compare. Figures here are of the commit and the day that they name;
the current ones are in [docs/performance.md](../docs/performance.md).

Start with [output-commit.md](output-commit.md), which explains the idea that the rest builds on.
