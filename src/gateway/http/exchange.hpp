// One HTTP request and the means to answer it, as a route's handler sees them.
#pragma once

#include <boost/beast/http/fields.hpp>

#include "gateway/http/target.hpp"
#include "gateway/refusal.hpp"
#include "gateway/services.hpp"
#include "gateway/session.hpp"

namespace tandem::gateway {

struct Response {
    Status status = Status::ok;
    ByteView body;
    std::string_view content_type = "application/json";
    std::string_view headers;  // Whole lines, each ending in CRLF.
};

// One line. `members` are further members of the problem, each with a comma before it.
std::string problem_json(Status status, std::string_view detail, std::string_view members = {});

// What a session needs to take the connection over for an endless response.
struct Takeover {
    Connection& connection;
    std::string head;  // The status line and the common headers, without the blank line.
    bool chunked = true;
};

class Responder {
public:
    virtual ~Responder() = default;

    virtual void respond(const Response& response) = 0;
    virtual Takeover take_over() = 0;
    virtual Consent consent() = 0;
    virtual void require_version(CommandVersion version) = 0;
    // The version that was found in place of the one in If-Match, if the command has done nothing for that reason.
    [[nodiscard]] virtual std::optional<CommandVersion> other_version() const = 0;
};

// Answers one request, now or later, exactly once. If the client has gone, answering does nothing.
// It may be copied and destroyed on any thread.
class Reply {
public:
    explicit Reply(std::weak_ptr<Responder> responder) : responder_(std::move(responder)) {}

    // The answer leaves when the note calls `go_on`, on the gateway's thread.
    using Note = std::function<void(Status, std::function<void()> go_on)>;
    // Holds for later copies too, and even if the client has gone.
    void before_sending(Note note) { note_ = std::move(note); }

    void send(const Response& response) const;
    void json(std::string body) const;
    // {"status":"WORD"}
    void done(std::string_view word) const;
    void problem(Status status, std::string_view detail, std::string_view members = {},
                 std::string_view headers = {}) const;
    void failure(Failure failure) const;
    [[nodiscard]] bool has_lost_client() const { return responder_.expired(); }
    // These three only from within the handler.
    [[nodiscard]] Consent consent() const { return responder_.lock()->consent(); }
    [[nodiscard]] Takeover take_over() const { return responder_.lock()->take_over(); }
    // Throws a Refusal if the client has named another version.
    void require_version(CommandVersion version) const { responder_.lock()->require_version(version); }

private:
    std::weak_ptr<Responder> responder_;
    Note note_;
};

// Lasts until the handler returns. A handler either sees to it that the reply is used, or throws a Refusal.
struct Exchange {
    Services& services;
    const Grant& token;
    const Target& target;
    const boost::beast::http::fields& headers;
    std::string& body;
    Reply reply;

    // Null if it is absent. Throws a Refusal if it is repeated.
    [[nodiscard]] std::optional<std::string_view> header(std::string_view name) const;
    [[nodiscard]] bool names_version() const;
    // The process in /v1/processes/TYPE/KEY. Throws a Refusal unless the name is sound and the token reaches it.
    [[nodiscard]] std::string process() const;
    // The `prefix` parameter, narrowed to the token's own. Throws a Refusal if the token does not reach it.
    [[nodiscard]] std::string prefix() const;
    // Runs a check against the current module. If that throws a Refusal, it answers the client and returns false.
    [[nodiscard]] bool passes(const std::function<void()>& check) const;
    // Asks the process's shard, and answers the client itself if that fails.
    void ask(std::string_view process, const request::Any& request,
             std::function<void(const answer::Any&)> on_answer) const;
};

// A caller for one call, whose failure is the reply.
std::shared_ptr<Caller> caller_for(Reply reply, std::function<void(const answer::Any&)> on_answer);

// Calls `go_on` if shard 0 runs the module with that schema, or has no code if it is null. Otherwise the reply is 503.
// A deploy may return before this box hears of it, so nothing that a schema says is final without this.
void if_still_running(Services& services, const schema::Schema* schema, const Reply& reply,
                      std::function<void()> go_on);

}  // namespace tandem::gateway
