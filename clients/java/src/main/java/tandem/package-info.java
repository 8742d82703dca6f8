/**
 * The client for Tandem clusters. Each input is applied once and each record is seen once, whichever boxes fail.
 * Begin with {@link tandem.TandemClient}.
 */
package tandem;
