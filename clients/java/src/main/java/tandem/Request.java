package tandem;

/** {@code version} is for If-Match, and null unless the request is a command. */
record Request(String method, String path, byte[] body, String accept, String version) {
    static Request get(String path) {
        return of("GET", path, new byte[0]);
    }

    static Request of(String method, String path, byte[] body) {
        return new Request(method, path, body, "*/*", null);
    }

    Request accepting(String type) {
        return new Request(method, path, body, type, version);
    }

    Request atVersion(String other) {
        return new Request(method, path, body, accept, other);
    }
}
