// The order of a struct's keys. TypeScript lists those of Record<"fees" | "interest", Int> as it first met the strings
// anywhere, and they are stored so. Its objects are made in the order that their author wrote. Where they can differ from
// one another, and the program can tell, each object's own order is kept too (key_orders.hpp).
import type TS from "typescript";
import { Enumerations } from "./enumerations.js";
import type { Shape } from "./plan.js";
import { forEachNode, type Source } from "./source.js";
import { ts } from "./tools.js";

const asSet = (keys: string[]): string => JSON.stringify([...keys].sort());
const keysOf = (type: TS.Type): string[] => type.getProperties().map(({ name }) => name);

export class KeyOrders {
    /** For each set of strings, the first union that lists them, or array that is `as const`. */
    private readonly declared = new Map<string, string[]>();
    /** The keys of each object that is written for a type. That is the order in which Node would keep them. */
    private readonly written = new Map<TS.Type, string[][]>();
    /** These go by sets of keys, since one object may have several types. */
    private readonly enumerated: Set<string>;
    /** Those that the program spells as JSON. */
    private readonly spelled: Set<string>;
    /** The keys of each object in a message, in their order. */
    private readonly received: Set<string>;
    /** Those that a cast or a spread makes, in an order that the compiler does not know. */
    private readonly assembled = new Set<string>();
    /** The keys of each object that is written without a spread. */
    private readonly literals: string[][] = [];

    constructor(source: Source) {
        const { files, checker } = source;
        const { types, spelled, received, compared } = new Enumerations(source);
        this.enumerated = new Set([...types].map((type) => asSet(keysOf(type))));
        this.spelled = new Set([...spelled].map((type) => asSet(keysOf(type))));
        this.received = new Set([...received].map((type) => keysOf(type).join()));
        // Any text may end up as a key, which a stored object must share with its echo in a message.
        for (const type of received) if (spelled.has(type)) this.spelled.delete(asSet(keysOf(type)));
        for (const type of compared) for (const all of [this.enumerated, this.spelled]) all.delete(asSet(keysOf(type)));
        const noteMaking = (node: TS.Node): void => {
            const isLiteral = ts.isObjectLiteralExpression(node);
            const isCast = ts.isAsExpression(node) && node.type.getText() !== "const";
            const isAssembly =
                ts.isCallExpression(node) && /^(Object\.assign|JSON\.parse)$/.test(node.expression.getText());
            if (isLiteral && !node.properties.some(ts.isSpreadAssignment)) {
                this.literals.push(keysOf(checker.getTypeAtLocation(node)));
            } else if ((isLiteral && !isUpdate(checker, node)) || isCast || isAssembly) {
                for (const type of [checker.getTypeAtLocation(node), checker.getContextualType(node) ?? []].flat())
                    for (const member of type.isUnion() ? type.types : [type])
                        this.assembled.add(asSet(keysOf(member)));
            }
        };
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
                noteMaking(node);
                if (ts.isObjectLiteralExpression(node)) visitObject(node);
                if (ts.isArrayLiteralExpression(node) && ts.isAsExpression(node.parent)) declare(node.elements);
                if (ts.isUnionTypeNode(node)) declare(node.types);
            });
        }
    }

    of(struct: TS.Type): Pick<Shape, "keyOrder" | "keepsKeyOrder"> {
        const fields = keysOf(struct);
        const keyOrder = this.usualOrder(struct, fields);
        // JavaScript sorts keys that are numbers.
        const usual = fields
            .map((_, place) => fields[keyOrder[place] ?? place] ?? "")
            .filter((key) => !/^\d+$/.test(key));
        // An echo may have another type. The struct's order helps to match it only if that type has the same.
        const mayHaveEcho = this.received.has(fields.join());
        const isTold = this.enumerated.has(asSet(fields)) || (this.spelled.has(asSet(fields)) && !mayHaveEcho);
        return { keyOrder, keepsKeyOrder: usual.length > 1 && isTold && this.mayDiffer(struct, usual) };
    }

    private mayDiffer(struct: TS.Type, usual: string[]): boolean {
        const isOptional = (key: string): boolean =>
            ((struct.getProperty(key)?.flags ?? 0) & ts.SymbolFlags.Optional) !== 0;
        const isOutOfOrder = (keys: string[]): boolean =>
            keys.every((key) => struct.getProperty(key)) &&
            usual.every((key) => isOptional(key) || keys.includes(key)) &&
            keys.some((key, place) => key !== usual[place]);
        return (
            usual.slice(0, -1).some(isOptional) ||
            this.assembled.has(asSet(keysOf(struct))) ||
            this.literals.some(isOutOfOrder)
        );
    }

    /** The places of the struct's fields, in the order of its keys. Empty if that is the stored order. */
    private usualOrder(struct: TS.Type, fields: string[]): number[] {
        if (!isKeyedByStrings(struct)) return [];
        const [first, ...others] = (this.written.get(struct) ?? []).filter((keys) => asSet(keys) === asSet(fields));
        const agreed = others.every((keys) => keys.join() === first?.join()) ? first : undefined;
        const places = (agreed ?? this.declared.get(asSet(fields)) ?? []).map((key) => fields.indexOf(key));
        return places.every((place, number) => place === number) ? [] : places;
    }
}

/** As `{ ...order, status }`, which has the keys of `order` in their order. */
function isUpdate(checker: TS.TypeChecker, object: TS.ObjectLiteralExpression): boolean {
    const [first] = object.properties;
    if (!first || !ts.isSpreadAssignment(first)) return false;
    const spread = keysOf(checker.getTypeAtLocation(first.expression));
    const wanted = checker.getContextualType(object)?.getNonNullableType();
    return wanted !== undefined && keysOf(wanted).join() === spread.join();
}

/** Not so Readonly<Debt>, whose fields are those of an interface, in its order. */
function isKeyedByStrings(type: TS.Type): boolean {
    const isMapped = (type as TS.ObjectType).objectFlags & ts.ObjectFlags.Mapped;
    return isMapped !== 0 && type.getProperties().every((property) => !property.declarations?.length);
}
