/** Returns a generator of whole numbers below a bound, the same for the same seed. */
export function seeded(seed: number): (bound: number) => number {
    let state = BigInt(seed);
    return (bound) => {
        state = BigInt.asUintN(64, state * 6364136223846793005n + 1442695040888963407n);
        return Number(state >> 33n) % bound;
    };
}
