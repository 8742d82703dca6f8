// The only code that writes to the page. A string always becomes a text node, so no name or payload can become markup.

export type Child = Node | string | false | undefined;
type Attributes = Record<string, string | number>;

function fill(element: Element, attributes: Attributes, children: Child[]): Element {
    for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
    for (const child of children) if (child) element.append(child);
    return element;
}

export function html(tag: string, attributes: Attributes, ...children: Child[]): Element {
    return fill(document.createElement(tag), attributes, children);
}

export function svg(tag: string, attributes: Attributes, ...children: Child[]): Element {
    return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function muted(text: string): Element {
    return html("p", { class: "muted" }, text);
}

export function heading(title: string, ...beside: Child[]): Element {
    return html("div", { class: "heading" }, html("h2", {}, title), ...beside);
}

/** Labelled values, side by side. */
export function facts(values: Record<string, string>): Element {
    const fact = ([label, value]: [string, string]): Element =>
        html("div", {}, html("dt", {}, label), html("dd", {}, value));
    return html("dl", {}, ...Object.entries(values).map(fact));
}

export function find<Kind extends Element>(selector: string, kind: new () => Kind): Kind {
    const element = document.querySelector(selector);
    if (!(element instanceof kind)) throw new Error(`the page has no ${selector}`);
    return element;
}

function patch(shown: ChildNode, wanted: ChildNode): void {
    if (shown.isEqualNode(wanted)) return;
    if (!(shown instanceof Element && wanted instanceof Element && shown.tagName === wanted.tagName)) {
        shown.replaceWith(wanted);
        return;
    }
    for (const name of shown.getAttributeNames()) if (!wanted.hasAttribute(name)) shown.removeAttribute(name);
    for (const { name, value } of wanted.attributes) shown.setAttribute(name, value);
    patchChildren(shown, wanted);
}

function patchChildren(shown: Element, wanted: Element): void {
    const children = [...wanted.childNodes];
    const existing = [...shown.childNodes];
    children.forEach((child, place) => {
        const old = existing[place];
        if (old) patch(old, child);
        else shown.append(child);
    });
    for (const extra of existing.slice(children.length)) extra.remove();
}

/** Changes only what differs, so that focus, selection, scrolling and tooltips survive each refresh. */
export function show(selector: string, ...children: Child[]): void {
    patchChildren(find(selector, Element), html("div", {}, ...children));
}
