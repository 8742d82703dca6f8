package tandem;

/** The builder's settings of these names, in seconds. */
record Timing(double heartbeat, double silence, double patience) {}
