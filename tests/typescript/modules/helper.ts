export function divide(top: number, bottom: number): number {
    if (bottom === 0) throw new RangeError("nothing to divide by");
    return top / bottom;
}
