// Usage: node provider.mjs LIBRARY PORT [ORIGIN...]
// Runs the real oidc-provider on PORT, for a dashboard at each origin. On the next port a test can steer it, act as a
// person's browser, and have tokens signed that no provider would issue.
import { createHmac, generateKeyPairSync, type KeyObject, randomUUID, sign, constants } from "node:crypto";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import { text } from "node:stream/consumers";
import { browse, codeFlow } from "./person.js";

interface Key {
    kid: string;
    alg: string;
    secret: KeyObject;
    shown: KeyObject;
}

type Middleware = (context: { path: string; body?: { id_token?: string } }, next: () => Promise<void>) => Promise<void>;
type Provider = new (issuer: string, settings: object) => { callback(): RequestListener; use(step: Middleware): void };

const [library = "", port = "", ...origins] = process.argv.slice(2);
const { default: Provider } = (await import(library)) as { default: Provider };
const issuer = `http://127.0.0.1:${port}`;
const audience = "tandem";
let lifeSeconds = 3600;
let keyFetches = 0;

function makeKey(alg = "RS256", kid: string = randomUUID()): Key {
    const { privateKey, publicKey } = alg.startsWith("ES")
        ? generateKeyPairSync("ec", { namedCurve: "P-256" })
        : generateKeyPairSync("rsa", { modulusLength: 2048 });
    return { kid, alg, secret: privateKey, shown: publicKey };
}

/** The first signs. */
let keys = [makeKey()];
const strangersKey = makeKey();
let omitsIdTokens = false;

/** Someone who signs in as "ann+ops+all" is ann, in the groups ops and all. */
function claimsOf(account: string): object {
    const [name, ...groups] = account.split("+");
    return { sub: account, preferred_username: name, groups };
}

function configure(): RequestListener {
    const client = {
        client_id: audience,
        application_type: "native",
        token_endpoint_auth_method: "none",
        grant_types: ["authorization_code", "refresh_token", "urn:ietf:params:oauth:grant-type:device_code"],
        redirect_uris: ["http://127.0.0.1/callback", ...origins.map((origin) => `${origin}/`)],
        id_token_signed_response_alg: keys[0]?.alg,
    };
    const provider = new Provider(issuer, {
        clients: [client],
        jwks: { keys: keys.map(({ kid, alg, secret }) => ({ ...secret.export({ format: "jwk" }), kid, alg })) },
        claims: { profile: ["preferred_username"], groups: ["groups"] },
        conformIdTokenClaims: false,
        cookies: { keys: ["only for tests"] },
        clientBasedCORS: (_: unknown, origin: string) => origins.includes(origin),
        features: { deviceFlow: { enabled: true }, revocation: { enabled: true } },
        findAccount: (_: unknown, accountId: string) => ({ accountId, claims: () => claimsOf(accountId) }),
        issueRefreshToken: () => true,
        rotateRefreshToken: true,
        ttl: { IdToken: () => lifeSeconds },
    });
    provider.use(async (context, next) => {
        await next();
        if (omitsIdTokens && context.path === "/token") delete context.body?.id_token;
    });
    return provider.callback();
}

let serve = configure();
const server = createServer((request, response) => {
    if (request.url === "/jwks") ++keyFetches;
    // Its pages would fetch a font from the internet.
    response.setHeader("Content-Security-Policy", "default-src 'self' 'unsafe-inline'");
    serve(request, response);
});

interface Order {
    account?: string;
    url?: string;
    seconds?: number;
    alg?: string;
    kid?: string;
    keeps?: boolean;
    header?: object;
    claims?: object;
    forged?: boolean;
    omits?: boolean;
}

function signatureOf(signed: string, alg: string, key: Key): Buffer {
    if (alg === "none") return Buffer.alloc(0);
    const pem = key.shown.export({ type: "spki", format: "pem" });
    if (alg === "HS256") return createHmac("sha256", pem).update(signed).digest();
    const padding = alg.startsWith("PS") ? { padding: constants.RSA_PKCS1_PSS_PADDING, saltLength: 32 } : {};
    return sign("sha256", Buffer.from(signed), { key: key.secret, dsaEncoding: "ieee-p1363", ...padding });
}

/** A claim that is given as null is left out. */
function mint({ account = "", seconds = lifeSeconds, header, claims, forged }: Order): string {
    const [key = strangersKey] = keys;
    const iat = Math.floor(Date.now() / 1000);
    const head = { alg: key.alg, kid: key.kid, ...header };
    const body = { iss: issuer, aud: audience, iat, exp: iat + seconds, ...claimsOf(account), ...claims };
    const encode = (part: object): string =>
        Buffer.from(JSON.stringify(part, (_, value: unknown) => value ?? undefined)).toString("base64url");
    const signed = `${encode(head)}.${encode(body)}`;
    return `${signed}.${signatureOf(signed, head.alg, forged ? strangersKey : key).toString("base64url")}`;
}

const orders: Record<string, ((order: Order) => unknown) | undefined> = {
    "/token": ({ account = "" }) => codeFlow(issuer, audience, account),
    "/browse": ({ url = "", account = "" }) => browse(url, account),
    "/mint": mint,
    "/life": ({ seconds = 0 }) => (lifeSeconds = seconds),
    "/id-tokens": ({ omits = false }) => (omitsIdTokens = omits),
    "/counts": () => ({ keyFetches }),
    "/rotate": ({ alg, kid, keeps }) => {
        keys = [makeKey(alg, kid), ...(keeps ? keys : [])];
        serve = configure();
    },
    "/leave": () => {
        server.close();
        server.closeAllConnections();
    },
    "/return": () => once(server.listen(Number(port), "127.0.0.1"), "listening"),
};

await orders["/return"]?.({});
createServer((request, response) => {
    response.setHeader("Connection", "close");
    text(request)
        .then((body) => orders[request.url ?? ""]?.(JSON.parse(body) as Order))
        .then((result) => response.end(JSON.stringify(result ?? null)))
        .catch((error: unknown) => response.writeHead(500).end(String(error)));
}).listen(Number(port) + 1, "127.0.0.1", () => console.log("steerable"));
