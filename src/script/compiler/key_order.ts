// The order of the keys of a type such as Record<"fees" | "interest", Int>. TypeScript lists them as it first met those
// strings anywhere, and they are stored so. A handler that loops over them must see the order that its author wrote.
import type TS from "typescript";
import { forEachNode, type Source } from "./source.js";
import { ts } from "./tools.js";

const asSet = (keys: string[]): string => JSON.stringify([...keys].sort());

export class KeyOrders {
    /** For each set of keys, the first object that has them. That is the order in which Node would keep them. */
    private readonly ofObjects = new Map<string, string[]>();
    /** For an object that is filled in a loop: the first array of its keys, and the first union of them. */
    private readonly ofArrays = new Map<string, string[]>();
    private readonly ofUnions = new Map<string, string[]>();
    private readonly ofTypes = new Map<TS.Type, string[]>();

    constructor({ files, checker }: Source) {
        const textsOf = (nodes: readonly TS.Node[]): string[] =>
            nodes
                .map((node) => checker.getTypeAtLocation(node))
                .flatMap((it) => (it.isStringLiteral() ? it.value : []));
        const note = (orders: Map<string, string[]>, keys: string[]): void => {
            if (!orders.has(asSet(keys))) orders.set(asSet(keys), keys);
        };
        const visitObject = (object: TS.ObjectLiteralExpression): void => {
            if (object.properties.some(ts.isSpreadAssignment)) return;
            const keys = checker
                .getTypeAtLocation(object)
                .getProperties()
                .map(({ name }) => name);
            note(this.ofObjects, keys);
            const type = checker.getContextualType(object)?.getNonNullableType();
            if (type?.getProperties().length === keys.length && !this.ofTypes.has(type)) this.ofTypes.set(type, keys);
        };
        for (const file of files) {
            forEachNode(file, (node) => {
                if (ts.isObjectLiteralExpression(node)) visitObject(node);
                if (ts.isArrayLiteralExpression(node)) note(this.ofArrays, textsOf(node.elements));
                if (ts.isUnionTypeNode(node)) note(this.ofUnions, textsOf(node.types));
            });
        }
    }

    /** The places of the struct's fields, in the order of its keys. Empty if that is the stored order. */
    of(struct: TS.Type, fields: string[]): number[] {
        if (!((struct as TS.ObjectType).objectFlags & ts.ObjectFlags.Mapped)) return [];
        const orders = [this.ofObjects, this.ofArrays, this.ofUnions].map((each) => each.get(asSet(fields)));
        const written = [this.ofTypes.get(struct), ...orders].find((keys) => keys && asSet(keys) === asSet(fields));
        const places = written?.map((key) => fields.indexOf(key)) ?? [];
        return places.every((place, number) => place === number) ? [] : places;
    }
}
