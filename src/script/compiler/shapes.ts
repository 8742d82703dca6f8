// Turns TypeScript's types into the shapes that Tandem stores, and refuses the rest with the reason.
import type TS from "typescript";
import { enumOf, membersIn, membersInKeys, membersOf } from "./enums.js";
import { KeyOrders } from "./key_order.js";
import { Form, Kind, type Part, type Shape, type TypeId } from "./plan.js";
import { isOfLanguage, type Source } from "./source.js";
import { shortHash, ts } from "./tools.js";
import { groupAlternatives, orderAlternatives } from "./unions.js";

/** Where a type is used: for errors, and to name a struct that has no name. */
export interface Place {
    node: TS.Node;
    path: string;
}

const leaf = (kind: Kind, size = 0, more: Partial<Shape> = {}): Shape => ({ kind, size, parts: [], ...more });

/** By the property that marks each of the number types of "tandem". */
const brands = new Map<string, Shape>([
    ...[8, 16, 32, 64].flatMap((bits): [string, Shape][] => [
        [`__int${bits}`, leaf(Kind.signed, bits / 8)],
        [`__uint${bits}`, leaf(Kind.unsigned, bits / 8)],
    ]),
    ["__float32", leaf(Kind.floating, 4)],
    ["__biguint64", leaf(Kind.unsigned, 8, { form: Form.bigint })],
    ["__timeUs", leaf(Kind.signed, 8, { name: "1/1000000 s since the epoch" })],
]);

const typedArrayItems = new Map<string, Shape>([
    ...[8, 16, 32].flatMap((bits): [string, Shape][] => [
        [`Int${bits}Array`, leaf(Kind.signed, bits / 8)],
        [`Uint${bits}Array`, leaf(Kind.unsigned, bits / 8)],
    ]),
    ["BigInt64Array", leaf(Kind.signed, 8)],
    ["BigUint64Array", leaf(Kind.unsigned, 8)],
    ["Float32Array", leaf(Kind.floating, 4)],
    ["Float64Array", leaf(Kind.floating, 8)],
]);

/** What a deploy sees of one shape. That leaves out a string's choices, and a struct's name. */
const outline = ({ kind, size = 0, name, parts, enumerators }: Shape): string =>
    JSON.stringify([kind, size, kind === Kind.structure || name, parts.map((part) => part.name), enumerators]);

export class Shapes {
    readonly list: Shape[] = [];
    private readonly known = new Map<TS.Type, TypeId>();
    /** The types that are being worked out, outermost first. */
    private readonly unfinished: TypeId[] = [];
    private readonly messages = new Map<string, TypeId>();
    private readonly structPlaces = new Map<TypeId, Place>();
    private readonly checker: TS.TypeChecker;
    private readonly keyOrders: KeyOrders;

    constructor(readonly source: Source) {
        this.checker = source.checker;
        this.keyOrders = new KeyOrders(source);
    }

    at(type: TypeId): Shape {
        return this.list[type] as Shape;
    }

    add(shape: Shape): TypeId {
        return this.list.push(shape) - 1;
    }

    refuse({ node, path }: Place, why: string): never {
        return this.source.fail(node, `${path} cannot be stored: ${why}`);
    }

    of(type: TS.Type, place: Place): TypeId {
        const id = this.ofField(type, place);
        if (this.at(id).form === Form.store) this.refuse(place, "a Store can only be a field of a process or a table");
        return id;
    }

    withoutReadonly(type: TS.Type): TS.Type {
        const [wrapped] = type.aliasSymbol?.name === "Readonly" ? (type.aliasTypeArguments ?? []) : [];
        return wrapped ? this.withoutReadonly(wrapped) : type;
    }

    /** A message needs a name of its own, since that is how clients and deploys know it. */
    message(given: TS.Type, node: TS.Node): TypeId {
        const type = this.withoutReadonly(given);
        const name = this.nameOf(type);
        if (name === undefined || type.isUnion() || !(type.flags & (ts.TypeFlags.Object | ts.TypeFlags.Intersection))) {
            const shown = this.checker.typeToString(type);
            this.source.fail(node, `a message needs one named interface, as in send<Usage>(...), and this is ${shown}`);
        }
        const id = this.of(type, { node, path: name });
        if (this.at(id).kind !== Kind.structure)
            this.source.fail(node, `a message must be an interface, and ${name} is none`);
        return this.claimName(id, node);
    }

    claimName(id: TypeId, node: TS.Node): TypeId {
        const name = this.at(id).name ?? "";
        if ((this.messages.get(name) ?? id) !== id)
            this.source.fail(node, `two different messages or tables are named ${name}`);
        this.messages.set(name, id);
        return id;
    }

    /** A process's state, or a table's value. Its Stores come last, as State expects. */
    root(type: TS.Type, node: TS.Node): TypeId {
        const name = this.nameOf(type) ?? this.source.fail(node, "this needs a named interface or class");
        const fields = this.fieldsOf(type, { node, path: name }, (field, place) => this.ofField(field, place));
        const isStore = (field: Part): boolean => this.at(field.type).form === Form.store;
        const parts = [...fields.filter((field) => !isStore(field)), ...fields.filter(isStore)];
        return this.add({ kind: Kind.structure, name, parts, numberedMembers: membersInKeys(this.checker, type) });
    }

    /** Call this last. */
    finish(): Shape[] {
        const endless = orderAlternatives(this.list).flatMap((type) => this.structPlaces.get(type) ?? []);
        if (endless[0]) this.refuse(endless[0], "it always holds itself. Make that field optional");
        return this.list;
    }

    /** How the type is stored, as far as a deploy can see. A journal keeps its hash, so this text may never change. */
    storedForm(type: TypeId): string {
        const deepest = 8; // It may hold itself.
        const spelled = new Map<string, string>();
        const spell = (id: TypeId, depth: number): string => {
            const parts = (): string[] => this.at(id).parts.map((part) => spell(part.type, depth + 1));
            const key = `${id} ${depth}`;
            if (!spelled.has(key))
                spelled.set(key, depth < deepest ? shortHash(outline(this.at(id)) + parts().join()) : "");
            return spelled.get(key) ?? "";
        };
        return spell(type, 0);
    }

    /** Whether a deploy would take the two for the same. */
    storeAlike(one: TypeId, other: TypeId, assumed = new Set<string>()): boolean {
        if (assumed.has(`${one} ${other}`)) return true;
        assumed.add(`${one} ${other}`);
        const others = this.at(other).parts;
        const isAlike = (part: Part, place: number): boolean =>
            this.storeAlike(part.type, (others[place] as Part).type, assumed);
        return outline(this.at(one)) === outline(this.at(other)) && this.at(one).parts.every(isAlike);
    }

    /** Such as "Mode.off = 0", for each numeric enum that the type can hold. */
    enumeratorsIn(type: TypeId, seen = new Set<TypeId>()): string[] {
        if (seen.has(type)) return [];
        seen.add(type);
        const { parts, enumName = "", enumerators = [], numberedMembers = [] } = this.at(type);
        const own = enumerators.map(([name, number]) => `${enumName}.${name} = ${number}`);
        own.push(...numberedMembers.map(([name, number]) => `${name} = ${number}`));
        return [...own, ...parts.flatMap((part) => this.enumeratorsIn(part.type, seen))];
    }

    /** The names of the fields of every struct that the type can hold. */
    fieldsIn(type: TypeId): string[] {
        const held = new Set([type]);
        for (const holder of held) for (const part of this.at(holder).parts) held.add(part.type);
        const structs = [...held].map((id) => this.at(id)).filter(({ kind }) => kind === Kind.structure);
        return [...new Set(structs.flatMap(({ parts }) => parts.map(({ name }) => name)))];
    }

    /**
     * Hashes, with spaces between, that a later type has too if all values of this one fit it as they are.
     * So it may gain optional fields and choices. A journal keeps these, so they may never change.
     */
    factsOf(root: TypeId): string {
        const [facts, seen] = [new Set<string>(), new Set<string>()];
        const add = (place: string, type: TypeId, holders: TypeId[]): void => {
            const { kind, form = Form.usual, parts, choices } = this.at(type);
            if (seen.has(`${place} ${type}`) || holders.includes(type)) return;
            seen.add(`${place} ${type}`);
            const mayBeAbsent = (it: Shape): boolean => it.kind === Kind.optional && it.form !== Form.null;
            const required = parts.filter((part) => !mayBeAbsent(this.at(part.type))).map(({ name }) => name);
            const isNumber = kind > Kind.boolean && kind < Kind.text;
            const sort = `${isNumber ? "number" : kind} ${form === Form.store ? Form.usual : form}`;
            const own = kind === Kind.structure ? `{${required.sort().join()}}` : place;
            if (kind === Kind.structure) facts.add(`${place} ${own}`);
            else for (const choice of choices ?? [null]) facts.add(`${place} ${sort} ${JSON.stringify(choice)}`);
            const within = kind === Kind.structure ? [] : [...holders, type];
            parts.forEach((part, number) => add(`${own}.${part.name || number}`, part.type, within));
        };
        add("", root, []);
        return [...facts].map(shortHash).join(" ");
    }

    nameOf(type: TS.Type): string | undefined {
        if (isBuiltIn(type.aliasSymbol)) return undefined; // Partial<Reading> is no "Partial".
        const name = type.aliasSymbol?.name ?? type.getSymbol()?.name;
        if (name === "default") return (type.symbol.valueDeclaration as TS.ClassDeclaration | undefined)?.name?.text;
        return name?.startsWith("__") ? undefined : name;
    }

    ofField(type: TS.Type, place: Place): TypeId {
        const known = this.known.get(type);
        if (known !== undefined) {
            const cycle = this.unfinished.includes(known) ? this.unfinished.slice(this.unfinished.indexOf(known)) : [];
            if (cycle.length > 0 && cycle.every((id) => this.at(id).kind < Kind.structure)) {
                this.refuse(place, "it holds itself with no object or union between");
            }
            return known;
        }
        if (this.unfinished.length > 100) this.refuse(place, "its type is nested without end");
        const id = this.add(leaf(Kind.list));
        this.known.set(type, id);
        this.unfinished.push(id);
        this.list[id] = type.isUnion() ? this.union(type.types, place, id) : this.single(type, place, id);
        this.unfinished.pop();
        return id;
    }

    private union(members: TS.Type[], place: Place, id: TypeId): Shape {
        const has = (flags: TS.TypeFlags): boolean => members.some((member) => member.flags & flags);
        const nothing = ts.TypeFlags.Undefined | ts.TypeFlags.Void;
        const present = members.filter((member) => !(member.flags & (nothing | ts.TypeFlags.Null)));
        if (has(nothing) && has(ts.TypeFlags.Null)) this.refuse(place, "choose one of null and undefined for it");
        const { alternatives, tag } = groupAlternatives(this, present, place);
        if (alternatives.length > 1) this.at(id).kind = Kind.variant; // For now, so that a cycle may pass through it.
        const parts = alternatives.map(({ name, literals, type }) => ({
            name,
            type: literals ? this.add(this.literals(literals)) : this.of(type as TS.Type, place),
        }));
        const only = parts.length === 1 ? parts[0] : undefined;
        const namingTags = alternatives.flatMap(({ name, type }) => {
            const field = tag === undefined ? undefined : type?.getProperty(tag);
            return field && !Number.isNaN(Number(name)) ? this.source.typeOf(field) : [];
        });
        const variant: Shape = { kind: Kind.variant, parts, tag, numberedMembers: membersIn(this.checker, namingTags) };
        if (present.length === members.length) return only ? this.at(only.type) : variant;
        const form = has(ts.TypeFlags.Null) ? Form.null : Form.usual;
        return { kind: Kind.optional, form, parts: [{ name: "", type: only?.type ?? this.add(variant) }] };
    }

    literalValue(type: TS.Type): string | number | boolean | undefined {
        if (type.flags & ts.TypeFlags.BooleanLiteral) return this.checker.typeToString(type) === "true";
        return type.isStringLiteral() || type.isNumberLiteral() ? type.value : undefined;
    }

    /** They are all strings, all numbers or all booleans. */
    private literals(types: TS.Type[]): Shape {
        const choices = types.map((type) => this.literalValue(type) as string | number | boolean).sort();
        if (typeof choices[0] === "string") return leaf(Kind.text, 0, { choices });
        if (typeof choices[0] === "boolean") return leaf(Kind.boolean, 0, choices.length === 1 ? { choices } : {});
        const declared = new Set(types.map((type) => enumOf(type)));
        const [its] = declared;
        const fitsInt32 = choices.every((number) => (Number(number) | 0) === number);
        if (declared.size > 1 || !its || !fitsInt32) {
            const numberedMembers = membersIn(this.checker, types);
            return leaf(choices.every(Number.isSafeInteger) ? Kind.signed : Kind.floating, 8, {
                choices,
                numberedMembers,
            });
        }
        return leaf(Kind.signed, 4, { choices, enumName: its.name.text, enumerators: membersOf(this.checker, its) });
    }

    /** The shape of a string, a number or the like, also if it has a brand. */
    primitive(type: TS.Type): Shape | undefined {
        if (type.isIntersection()) {
            const base = type.types.map((part) => this.primitive(part)).find((shape) => shape);
            const marks = base ? type.getProperties().flatMap((property) => brands.get(property.name) ?? []) : [];
            return marks[0] ?? base;
        }
        if (this.literalValue(type) !== undefined) return this.literals([type]);
        if (type.flags & ts.TypeFlags.StringLike) return leaf(Kind.text);
        if (type.flags & ts.TypeFlags.NumberLike)
            return leaf(Kind.floating, 8, { numberedMembers: membersIn(this.checker, [type]) });
        return type.flags & ts.TypeFlags.BigIntLike ? leaf(Kind.signed, 8, { form: Form.bigint }) : undefined;
    }

    /** "Map", "Store" and the like, or undefined for a type of the user's own. A tuple is a "tuple". */
    builtInName(type: TS.Type): string | undefined {
        const target = (type as Partial<TS.TypeReference>).target;
        if (target && target.objectFlags & ts.ObjectFlags.Tuple) return "tuple";
        const symbol = type.getSymbol();
        if (symbol?.name === "Store" && this.source.isTandems(symbol.valueDeclaration)) return "Store";
        if (isBuiltIn(symbol) && !symbol?.name.startsWith("__")) return symbol?.name.replace(/^Readonly/, "");
        return type.getStringIndexType() ? "Record" : undefined;
    }

    private single(type: TS.Type, place: Place, id: TypeId): Shape {
        const primitive = this.primitive(type);
        if (primitive) return primitive;
        const shown = this.checker.typeToString(type);
        if (type.flags & ts.TypeFlags.TypeParameter)
            this.refuse(place, `the type parameter ${shown} is known only to the caller`);
        if (!(type.flags & (ts.TypeFlags.Object | ts.TypeFlags.Intersection)))
            this.refuse(place, `${shown} does not say what it holds`);
        if (type.getCallSignatures().length > 0) this.refuse(place, "it is a function");
        const builtIn = this.builtInName(type);
        if (builtIn !== undefined) return this.builtIn(builtIn, type as TS.TypeReference, place);
        if (type.getSymbol()?.valueDeclaration && type.symbol.flags & ts.SymbolFlags.Class) {
            this.refuse(place, `${shown} is a class, and only its data would come back. Use an interface`);
        }
        if (this.checker.getIndexInfosOfType(type).length > 0)
            this.refuse(place, "an object's keys are strings of any kind. Use a Map, or Record<string, ...>");
        const name = this.nameOf(type);
        this.at(id).kind = Kind.structure;
        this.structPlaces.set(id, place);
        const parts = this.fieldsOf(type, { ...place, path: name ?? place.path }, (field, at) => this.of(field, at));
        const numberedMembers = membersInKeys(this.checker, type);
        return {
            kind: Kind.structure,
            name: name ?? place.path.replace(/\W+/g, "_").replace(/_$/, ""),
            parts,
            numberedMembers,
            keyOrder: this.keyOrders.of(type),
        };
    }

    private builtIn(name: string, type: TS.TypeReference, place: Place): Shape {
        const part = (item: TS.Type): Part => ({
            name: "",
            type: this.of(item, { ...place, path: `${place.path}[]` }),
        });
        const item = typedArrayItems.get(name);
        if (item) return { kind: Kind.list, form: Form.typedArray, parts: [{ name: "", type: this.add(item) }] };
        if (name === "Date") return leaf(Kind.signed, 8, { form: Form.date, name: "1/1000 s since the epoch" });
        if (name === "Record") {
            if (type.getProperties().length > 0) this.refuse(place, "it has both named fields and an index signature");
            const key = { name: "", type: this.add(leaf(Kind.text)) };
            return { kind: Kind.map, form: Form.record, parts: [key, part(type.getStringIndexType() as TS.Type)] };
        }
        if (!["tuple", "Array", "Set", "Map", "Store"].includes(name))
            this.refuse(place, `Tandem cannot save a ${name}`);
        const parts = this.checker.getTypeArguments(type).map(part);
        if (name === "Array") return { kind: Kind.list, parts };
        if (name === "tuple") {
            const { minLength, fixedLength } = type.target as TS.TupleType;
            if (minLength !== parts.length || fixedLength !== minLength || minLength === 0) {
                this.refuse(place, "a tuple needs one fixed length, of at least 1");
            }
            return { kind: Kind.tuple, parts };
        }
        const key = this.at((parts[0] as Part).type);
        if (key.kind > Kind.text || key.form === Form.date) {
            this.refuse(
                place,
                `a ${name} knows an object by its identity, which does not last. Use strings or numbers`,
            );
        }
        if (name !== "Store") return { kind: name === "Set" ? Kind.set : Kind.map, parts };
        if (key.kind !== Kind.text && (key.kind !== Kind.signed || key.size !== 8))
            this.refuse(place, "a Store's key is a string or an Int");
        return { kind: Kind.map, form: Form.store, parts };
    }

    private fieldsOf(type: TS.Type, place: Place, shapeOf: (type: TS.Type, place: Place) => TypeId): Part[] {
        const isClass = (type.getSymbol()?.flags ?? 0) & ts.SymbolFlags.Class;
        const isCode = ts.SymbolFlags.Method | ts.SymbolFlags.Accessor;
        const isAutoAccessor = ({ flags, declarations = [] }: TS.Symbol): boolean =>
            (flags & ts.SymbolFlags.Accessor) !== 0 && declarations.some(ts.isPropertyDeclaration);
        const fields = type.getProperties().filter((each) => !(isClass && each.flags & isCode) || isAutoAccessor(each));
        return fields.map((field) => {
            const declaration = field.valueDeclaration;
            const isUsers = declaration && this.source.files.includes(declaration.getSourceFile());
            const at = { node: isUsers ? declaration : place.node, path: `${place.path}.${field.name}` };
            if (/^__[#@]/.test(field.escapedName as string)) {
                this.refuse(at, "Tandem cannot reach a #private or symbol field. Use the word `private`");
            }
            if (isAutoAccessor(field))
                this.refuse(at, "`accessor` hides its value in a #private field. Use a plain one");
            return { name: field.name, type: shapeOf(this.source.typeOf(field), at) };
        });
    }
}

function isBuiltIn(symbol: TS.Symbol | undefined): boolean {
    return symbol?.declarations?.some(isOfLanguage) ?? false;
}
