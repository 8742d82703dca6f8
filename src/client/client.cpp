#include <fmt/core.h>

#include <tandem/client.hpp>

#include "client/session.hpp"
#include "io/config/cluster_file.hpp"

namespace tandem {

Access load_access(const std::filesystem::path& cluster_file) {
    ClusterFile file = load_cluster_file(cluster_file);
    return {std::move(file.endpoints), std::move(file.token), std::move(file.ca)};
}

std::string_view Received::type() const {
    return catalogue_->type_name(message_);
}

std::string Received::converted(const client::LocalType& wanted) const {
    return catalogue_->convert(message_, wanted);
}

Client::Client(const Access& access, const ClientOptions& options)
    : session_(std::make_unique<client::Session>(access, options)) {}
Client::Client(Client&& other) noexcept = default;
Client& Client::operator=(Client&& other) noexcept = default;
Client::~Client() = default;

client::Session& Client::session() const {
    if (session_->is_inherited()) session_ = session_->start_afresh();
    return *session_;
}

void Client::submit(std::string_view process, const client::LocalType& type, std::string_view message,
                    const SendOptions& options, OnOutcome done) {
    if (options.key && options.key->empty()) throw ClientError("a key must not be empty");
    session().submit(process, type, message, options.key ? ByteView(*options.key) : ByteView(), std::move(done));
}

// The result is shared with the callback, which lives on if the wait throws.
std::string Client::exchange(std::string_view process, const client::LocalType& type, std::string_view message,
                             const SendOptions& options, bool wants_reply) {
    struct Result {
        std::optional<Outcome::Status> status;
        std::string reply;
        std::string detail;
        ClientError::Kind kind{};
        bool parked = false;
    };
    session().throw_earlier_failure();
    const auto result = std::make_shared<Result>();
    submit(process, type, message, options, [result](const Outcome& outcome) {
        *result = {outcome.status, std::string(outcome.reply.message_), std::string(outcome.detail), outcome.kind,
                   outcome.parked};
    });
    session().wait_until([&] { return result->status.has_value(); }, ClientError::Kind::unknown);
    if (result->status != Outcome::Status::saved) {
        throw ClientError(fmt::format("the input to {} was not saved: {}", process, result->detail), result->kind);
    }
    if (!wants_reply || (!result->parked && result->detail.empty())) return result->reply;
    throw ClientError(
        fmt::format("{} saved the input, but {}{}", process, result->parked ? "it is parked: " : "", result->detail),
        ClientError::Kind::unknown);
}

std::optional<std::string> Client::fetch_state(std::string_view process, const client::LocalType& type) {
    session().throw_earlier_failure();
    std::optional<std::string> state;
    client::Failures own;
    bool is_answered = false;
    const CallId id = session().queries().read(process, [&](const to_client::State* answer, const ClientError* error) {
        is_answered = true;
        own.keep_any_from([&] {
            if (error != nullptr) throw ClientError(*error);
            if (answer != nullptr) state = session().catalogue().convert_state(process, *answer, type);
        });
    });
    try {
        session().wait_until([&] { return is_answered; }, ClientError::Kind::unavailable);
    } catch (...) {
        session().queries().cancel(id);
        throw;
    }
    own.throw_oldest();
    return state;
}

Received Client::received(std::string_view message) {
    return {message, session().catalogue()};
}

ReaderId Client::follow(std::string_view process, std::optional<std::uint64_t> after, OnRecord on_record,
                        std::uint64_t era) {
    return ReaderId{session().queries().follow(process, after, era, std::move(on_record))};
}

ReaderId Client::consume(std::string_view consumer, ConsumeOptions options, OnConsumed on_record) {
    return ReaderId{session().consumers().open(consumer, std::move(options), std::move(on_record))};
}

void Client::ack(std::string_view consumer, std::string_view id) {
    session().consumers().acknowledge(consumer, id);
}

void Client::unfollow(ReaderId reader) {
    session().consumers().cancel(static_cast<CallId>(reader));
    session().queries().cancel(static_cast<CallId>(reader));
}

void Client::poll(std::chrono::microseconds wait) {
    session().require_no_callback();
    if (session().failures().empty()) session().poll(wait);
    session().failures().throw_oldest();
}

void Client::flush() {
    client::Session& open = session();
    open.require_no_callback();
    const auto is_settled = [&] {
        return pending() == 0 && open.queries().all_placed() && open.consumers().is_settled();
    };
    open.wait_until([&] { return !open.failures().empty() || is_settled(); },
                    pending() == 0 ? ClientError::Kind::unavailable : ClientError::Kind::unknown);
    open.failures().throw_oldest();
}

bool Client::has_room() const {
    return session().has_room();
}

std::size_t Client::pending() const {
    return session().inputs().size();
}

int Client::descriptor() const {
    return session().boxes().descriptor();
}

std::size_t Client::endpoint() const {
    return session().boxes().endpoint();
}

std::uint64_t Client::moves() const {
    return session().boxes().moves();
}

const std::string& Client::producer() const {
    return session().producer();
}

}  // namespace tandem
