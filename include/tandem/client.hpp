// A program's connection to a cluster. Each input is applied exactly once and in the order sent to its process, and
// each reader sees each record once and in order, whichever boxes fail meanwhile. The client numbers, retries, changes
// boxes and resumes by itself.
//
// A Client belongs to one thread and starts none. Its work, callbacks included, happens inside `poll` and the calls
// that wait. After a fork the child's copy starts afresh under a new producer, or throws ClientError if inputs or
// readers were open, since those are the parent's. Link with Tandem::client.
#pragma once

#include <chrono>
#include <concepts>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "tandem/describer.hpp"

namespace tandem {

class ClientError : public std::runtime_error {
public:
    enum class Kind : std::uint8_t {
        refused,      // The request is invalid, and was not applied.
        denied,       // The token is unknown, or does not allow this. Nothing was applied.
        unavailable,  // No box served the call in time. It applied nothing.
        unknown,      // An input may have been applied, or may yet be. Send it again only if it has a key.
        mismatch,     // The cluster's answer does not fit the C++ type. If it is a reply, its input was applied.
    };

    explicit ClientError(const std::string& message, Kind kind = Kind::refused)
        : std::runtime_error(message), kind_(kind) {}

    [[nodiscard]] Kind kind() const { return kind_; }

private:
    Kind kind_;
};

namespace client {

class Catalogue;
class Session;

using OnScanned = std::function<void(std::string_view process, std::string_view state)>;

// A C++ message type, as the parts that are not templates see it.
struct LocalType {
    std::uint32_t fingerprint = 0;
    std::string (*describe)() = nullptr;
};

template <class T>
std::string describe() {
    detail::Describer describer;
    describer.message<T>();
    return encode_value(describer.module());
}

template <class T>
inline constexpr LocalType local_type{fingerprint_of<T>, &describe<T>};

template <class T>
T decode(std::string_view bytes) {
    T value{};
    if (decode_value(bytes, value)) return value;
    throw ClientError("the cluster sent a malformed " + std::string(name_of<T>), ClientError::Kind::mismatch);
}

}  // namespace client

// What cluster.json holds.
struct Access {
    std::vector<std::string> endpoints;
    std::string token;
    std::string ca;  // In PEM. Needed for https endpoints only.
    // For tokens that expire. If it is set, it is asked in place of `token` for each new connection, within a call of
    // the client. So it should keep a token, and renew that well before its end. What it throws counts as a failed try.
    std::function<std::string()> token_source;
};
Access load_access(const std::filesystem::path& cluster_file);

struct ClientOptions {
    // The inputs that may await their outcome, and their total size. They are kept in memory to be sent again.
    std::size_t window = 100'000;
    std::size_t window_bytes = std::size_t{64} << 20U;
    // A box that is awaited and says nothing for this long is left, once another answers. A healthy one speaks every
    // 20 ms. On a link that has shown longer silences the client waits longer.
    std::chrono::milliseconds silence{50};
    // A call that waits throws ClientError when nothing has been answered for this long. No input is given up.
    std::chrono::milliseconds patience{30'000};
    std::optional<std::size_t> first_endpoint;  // By default a random one.
    // A client that polls without a pause, and has many inputs under way, may hold further ones this long to send them
    // together. It holds them for at most a sixth of the time that their answers take. Zero sends in each poll.
    std::chrono::milliseconds longest_hold{8};
    // With an admin's token, a cluster that is held after a restore saves the inputs, and runs them first at its
    // release.
    bool even_if_held = false;
};

struct SendOptions {
    // Names the input at its process. For 24 hours, an input with that key is applied once, even if the program
    // restarts and sends it again. The repeat gets the first outcome, and a different message under the key is refused.
    std::optional<std::string> key;
};

// A reply or record from the cluster. Valid only during the callback that receives it.
class Received {
public:
    Received(std::string_view message, client::Catalogue& catalogue) : message_(message), catalogue_(&catalogue) {}

    // The struct's name without its namespace. Empty if there is no message, as when a handler did not reply.
    [[nodiscard]] std::string_view type() const;

    // Empty unless the message's type has T's name. Fields are matched by name too, so T may leave some out.
    // Throws ClientError if T has a field that the module lacks, or one that cannot hold the value.
    template <class T>
    [[nodiscard]] std::optional<T> as() const {
        if (auto same = decode_message<T>(message_)) return same;
        if (type() != name_of<T>) return std::nullopt;
        return client::decode<T>(converted(client::local_type<T>));
    }

private:
    friend class Client;
    [[nodiscard]] std::string converted(const client::LocalType& wanted) const;

    std::string_view message_;
    client::Catalogue* catalogue_;
};

// What became of one input. Valid only during the callback.
struct Outcome {
    enum class Status : std::uint8_t {
        saved,    // Applied once, and on three disks.
        refused,  // Not applied, or turned down by the handler. Later inputs carry on.
        // The cluster no longer knows whether this input was applied. If that is because its numbers for this client
        // are no longer the client's own, all later ones to that process are turned down. A new Client starts afresh.
        abandoned,
    };
    Status status = Status::saved;
    std::string_view detail;
    // If a saved input's reply is still deferred or no longer kept, this is empty and `detail` says so.
    Received reply;
    ClientError::Kind kind = ClientError::Kind::refused;  // Unless it is saved: what `call` would throw.
    bool parked = false;  // It is saved, but its process is parked, for the reason in `detail`.

    [[nodiscard]] bool saved() const { return status == Status::saved; }
};

struct Record {
    std::uint64_t number = 0;
    std::uint64_t missed = 0;  // How many records just before this one were no longer kept.
    Received body;
    // The cluster went back to an earlier history, as after a restore. The records that this reader saw with this
    // number and higher are not part of it.
    bool reset = false;
    // Store it with `number`. A reader that resumes from both is told of every reset.
    std::uint64_t era = 0;
};

struct ConsumeOptions {
    // If it is given, the consumer is first made, unless it exists. It keeps the records of the processes whose names
    // start so, and of those only the `types`, if any are named.
    std::optional<std::string> prefix;
    std::vector<std::string> types;
    std::string after;  // The id of a record. If it is empty, reading starts at the last acknowledgement.
};

// A record from a consumer. Valid only during the callback.
struct ConsumedRecord {
    std::string_view process;
    std::uint64_t number = 0;
    Received body;
    std::string_view id;  // Acknowledge it, or store it and resume from it.
    // The cluster went back to an earlier history, as after a restore. Numbers that this reader has seen may come
    // again.
    bool reset = false;
    // Records before this one were acknowledged while this reader was away, so it did not get them.
    bool missed = false;
};

// A message that a scan found sent and not yet handled. Valid only during the callback.
struct ScannedMail {
    std::string_view from;
    std::string_view to;
    Received body;
};

struct ScanOptions {
    // An input that a parked process has acknowledged is in no state yet. Unless this is set, a scan that meets one
    // throws after its last state, and a query throws.
    bool allow_waiting = false;
};

enum class ReaderId : std::uint64_t {};

// Callbacks may send, follow, consume, acknowledge and unfollow, but must not poll or wait.
//
// A failure that no call is waiting for, and an exception from a callback, are kept in order. `poll` and `flush` throw
// one each time. So does any other call before it starts to wait, and that call has then done nothing. A reader whose
// callback threw gets the same record again, once all such failures have been thrown.
class Client {
public:
    using OnOutcome = std::function<void(const Outcome&)>;
    using OnRecord = std::function<void(const Record&)>;
    using OnConsumed = std::function<void(const ConsumedRecord&)>;
    using OnMail = std::function<void(const ScannedMail&)>;

    // Connects in the background of later calls. Throws ClientError if an endpoint or the authority is malformed.
    explicit Client(const Access& access, const ClientOptions& options = {});
    Client(Client&& other) noexcept;
    Client& operator=(Client&& other) noexcept;
    // Inputs that have no outcome yet may or may not be applied: call `flush` first.
    ~Client();

    // Queues an input, after waiting for room in the window. From a callback it takes the input without waiting.
    // Outcomes for one process come in the order sent. With no callback, any outcome but `saved` makes a later call
    // throw ClientError.
    template <class Message>
    void send(std::string_view process, const Message& message, OnOutcome done = {}) {
        send(process, message, SendOptions{}, std::move(done));
    }

    // The same, as in `send(process, message, {.key = "order-17"})`. An input with a key leaves once the earlier ones
    // to its process have their outcomes, and later ones wait for its own. `Options` is a parameter only so that a bare
    // `{}` in its place still means "no callback".
    template <class Message, std::same_as<SendOptions> Options = SendOptions>
    void send(std::string_view process, const Message& message, const Options& options, OnOutcome done = {}) {
        detail::Scratch encoded;
        detail::put_message(encoded, message);
        const client::LocalType& type = client::local_type<Message>;
        const SendOptions& given = options;
        submit(process, type, encoded.view(), given, std::move(done));
    }

    // Whether `send` would return at once.
    [[nodiscard]] bool has_room() const;
    [[nodiscard]] std::size_t pending() const;  // Inputs that have no outcome yet.

    // Sends an input and waits until it is saved. Throws ClientError if it is not.
    template <class Message>
    void call(std::string_view process, const Message& message, const SendOptions& options = {}) {
        exchange(process, client::local_type<Message>, encode_message(message), options);
    }

    // The same, and returns the handler's reply. Throws ClientError if that is not a Reply. Its kind is `unknown` if
    // the process is parked, or the reply is still deferred or no longer kept.
    template <class Reply, class Message>
    Reply ask(std::string_view process, const Message& message, const SendOptions& options = {}) {
        const std::string reply =
            exchange(process, client::local_type<Message>, encode_message(message), options, /*wants_reply=*/true);
        if (auto value = received(reply).as<Reply>()) return std::move(*value);
        throw ClientError(
            std::string(process) + " saved the input but did not reply with a " + std::string(name_of<Reply>),
            ClientError::Kind::mismatch);
    }

    // The process's state, or nothing if it is not running. State needs only the fields that are wanted.
    template <class State>
    std::optional<State> read(std::string_view process) {
        const std::optional<std::string> state = fetch_state(process, client::local_type<State>);
        if (!state) return std::nullopt;
        return client::decode<State>(*state);
    }

    // Gives each process under the prefix, in no order and all from one cut, and returns how many there were. Only
    // State's fields travel. Throws ClientError if the scan breaks off: discard what it gave, and ask again.
    template <class State>
    std::uint64_t scan(std::string_view prefix, const std::function<void(std::string_view process, State)>& on_state,
                       const OnMail& on_mail = {}, const ScanOptions& options = {}) {
        const auto decode = [&](std::string_view process, std::string_view state) {
            on_state(process, client::decode<State>(state));
        };
        return scan_as(prefix, client::local_type<State>, decode, on_mail, options);
    }

    // The whole answer to a query in SQL, from one cut. Row has a field for each column, of the same name, and an
    // optional one where a value may be null. Throws ClientError.
    template <class Row>
    std::vector<Row> query(std::string_view sql, const ScanOptions& options = {}) {
        std::vector<Row> rows;
        query_as(
            sql, client::local_type<Row>, [&](std::string_view row) { rows.push_back(client::decode<Row>(row)); },
            options);
        return rows;
    }

    // Reads the process's output after the given record or, with none, from when the cluster gets this request.
    ReaderId follow(std::string_view process, std::optional<std::uint64_t> after, OnRecord on_record,
                    std::uint64_t era = 0);
    // Reads a durable consumer: the records of many processes, each process's in order. `flush` waits until it exists.
    ReaderId consume(std::string_view consumer, ConsumeOptions options, OnConsumed on_record);
    // Lets the cluster drop the record with that id and all before it. It does not wait, so it is cheap to call for
    // each record. `flush` waits until it is on three disks.
    void ack(std::string_view consumer, std::string_view id);
    // Ends a reader of either kind. A consumer goes on keeping records.
    void unfollow(ReaderId reader);

    // Sends what is queued and handles what has arrived. If nothing has, waits up to `wait` for something.
    // Inputs travel in batches, at most one for each poll, so poll after a burst of sends rather than after each.
    // Throws ClientError if the cluster turns down the token or a reader.
    void poll(std::chrono::microseconds wait = {});
    // Waits until every input and acknowledgement has its outcome, and every reader its starting position.
    // It returns only when no failure is left to throw.
    void flush();

    // For a program with its own event loop: call `poll` when this is readable, and at least every 50 ms.
    // Polling every 10 ms makes it leave a dead box soonest.
    // It can change with each poll, and is -1 between connections.
    [[nodiscard]] int descriptor() const;
    [[nodiscard]] std::size_t endpoint() const;  // The place in Access::endpoints of the box in use.
    [[nodiscard]] std::uint64_t moves() const;   // How often it has left a box that had been serving it.
    // The name under which the cluster remembers this client's numbers. It is replaced when it expires, after a week.
    [[nodiscard]] const std::string& producer() const;

private:
    void submit(std::string_view process, const client::LocalType& type, std::string_view message,
                const SendOptions& options, OnOutcome done);
    std::string exchange(std::string_view process, const client::LocalType& type, std::string_view message,
                         const SendOptions& options, bool wants_reply = false);
    std::optional<std::string> fetch_state(std::string_view process, const client::LocalType& type);
    std::uint64_t scan_as(std::string_view prefix, const client::LocalType& type, const client::OnScanned& on_state,
                          const OnMail& on_mail, const ScanOptions& options);
    void query_as(std::string_view sql, const client::LocalType& type,
                  const std::function<void(std::string_view row)>& on_row, const ScanOptions& options);
    Received received(std::string_view message);

    [[nodiscard]] client::Session& session() const;

    mutable std::unique_ptr<client::Session> session_;  // Replaced in the child of a fork.
};

}  // namespace tandem
