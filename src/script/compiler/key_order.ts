// The order of a struct's keys. TypeScript lists those of Record<"fees" | "interest", Int> as it first met the strings
// anywhere, and they are stored so. Its usual order, which a message has, is the one that its author wrote.
import type TS from "typescript";
import { forEachNode, type Source } from "./source.js";
import { ts } from "./tools.js";

const asSet = (keys: string[]): string => JSON.stringify([...keys].sort());
const keysOf = (type: TS.Type): string[] => type.getProperties().map(({ name }) => name);

export class KeyOrders {
    /** For each set of strings, the first union that lists them, or array that is `as const`. */
    private readonly declared = new Map<string, string[]>();
    /** The keys of each object that is written for a type. That is the order in which Node would keep them. */
    private readonly written = new Map<TS.Type, string[][]>();

    constructor(source: Source) {
        const { files, checker } = source;
        const declare = (nodes: readonly TS.Node[]): void => {
            const types = nodes.map((node) => checker.getTypeAtLocation(node));
            const keys = types.flatMap((type) => (type.isStringLiteral() ? type.value : []));
            if (!this.declared.has(asSet(keys))) this.declared.set(asSet(keys), keys);
        };
        const visitObject = (object: TS.ObjectLiteralExpression): void => {
            const type = checker.getContextualType(object)?.getNonNullableType();
            if (!type || !isKeyedByStrings(type) || object.properties.some(ts.isSpreadAssignment)) return;
            const keys = keysOf(checker.getTypeAtLocation(object));
            this.written.set(type, [...(this.written.get(type) ?? []), keys]);
        };
        for (const file of files) {
            forEachNode(file, (node) => {
                if (ts.isObjectLiteralExpression(node)) visitObject(node);
                if (ts.isArrayLiteralExpression(node) && ts.isAsExpression(node.parent)) declare(node.elements);
                if (ts.isUnionTypeNode(node)) declare(node.types);
            });
        }
    }

    /** The places of the struct's fields, in the order of its keys. Empty if that is the stored order. */
    of(struct: TS.Type): number[] {
        if (!isKeyedByStrings(struct)) return [];
        const fields = keysOf(struct);
        const [first, ...others] = (this.written.get(struct) ?? []).filter((keys) => asSet(keys) === asSet(fields));
        const agreed = others.every((keys) => keys.join() === first?.join()) ? first : undefined;
        const places = (agreed ?? this.declared.get(asSet(fields)) ?? []).map((key) => fields.indexOf(key));
        return places.every((place, number) => place === number) ? [] : places;
    }
}

/** Not so Readonly<Debt>, whose fields are those of an interface, in its order. */
function isKeyedByStrings(type: TS.Type): boolean {
    const isMapped = (type as TS.ObjectType).objectFlags & ts.ObjectFlags.Mapped;
    return isMapped !== 0 && type.getProperties().every((property) => !property.declarations?.length);
}
