// The engine has no Intl, and would ignore a locale in silence. The compiler refuses the calls that it can see, but not
// those of a package or through `any`.
type Method = (this: unknown, ...parts: unknown[]) => unknown;

export function refuseLocales(): void {
    const typedArray = Object.getPrototypeOf(Uint8Array) as { prototype: object };
    for (const { prototype } of [Object, String, Number, BigInt, Date, Array, typedArray]) {
        const methods = prototype as Record<string, Method>;
        for (const name of Object.getOwnPropertyNames(prototype).filter((each) => /locale/i.test(each))) {
            const plain = methods[name] as Method;
            const first = name === "localeCompare" ? 1 : 0;
            methods[name] = function (...parts) {
                if (parts[first] !== undefined || parts[first + 1] !== undefined)
                    throw new TypeError(`the engine has no Intl, so ${name} would ignore its locale and options`);
                return plain.call(this, parts[0]);
            };
        }
    }
}
