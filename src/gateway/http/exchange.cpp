#include "gateway/http/exchange.hpp"

#include <fmt/format.h>

#include "gateway/http/http_consent.hpp"
#include "gateway/http/text.hpp"

namespace tandem::gateway {
namespace {

constexpr std::string_view has_other_version =
    "this request did nothing, because If-Match does not name the present version. The header ETag does";

class ReplyingCaller final : public Caller {
public:
    ReplyingCaller(Reply reply, std::function<void(const answer::Any&)> on_answer)
        : reply_(std::move(reply)), on_answer_(std::move(on_answer)) {}

    void on_answer(std::uint64_t /*tag*/, const answer::Any& answer) override { on_answer_(answer); }
    void on_failure(std::uint64_t /*tag*/, Failure failure) override { reply_.failure(failure); }

private:
    Reply reply_;
    std::function<void(const answer::Any&)> on_answer_;
};

}  // namespace

std::string problem_json(Status status, std::string_view detail, std::string_view members) {
    const std::string_view title = boost::beast::http::obsolete_reason(status);
    return fmt::format(R"({{"status":{},"title":"{}","detail":{}{}}})"
                       "\n",
                       static_cast<int>(status), title, json_string(detail), members);
}

void Reply::send(const Response& response) const {
    const auto responder = responder_.lock();
    // A command that was refused consent knows only that it was stopped.
    const std::optional<CommandVersion> version = responder ? responder->other_version() : std::nullopt;
    if (version && response.status != Status::precondition_failed)
        return problem(Status::precondition_failed, has_other_version, {}, etag_header(*version));
    if (note_) {
        return note_(response.status,
                     [plain = Reply(responder_), status = response.status, body = std::string(response.body),
                      type = std::string(response.content_type), headers = std::string(response.headers)] {
                         plain.send({status, body, type, headers});
                     });
    }
    if (responder) responder->respond(response);
}

void Reply::json(std::string body) const {
    body += '\n';
    send({.body = body});
}

void Reply::done(std::string_view word) const {
    json(fmt::format(R"({{"status":"{}"}})", word));
}

void Reply::problem(Status status, std::string_view detail, std::string_view members, std::string_view headers) const {
    const std::string body = problem_json(status, detail, members);
    std::string all_headers(headers);
    if (status == Status::unauthorized) all_headers += "WWW-Authenticate: Bearer\r\n";
    if (status == Status::too_many_requests) all_headers += "Retry-After: 1\r\n";
    send({status, body, "application/problem+json", all_headers});
}

void Reply::failure(Failure failure) const {
    if (failure == Failure::busy) {
        return problem(Status::too_many_requests,
                       "overloaded or short of disk space, so nothing was applied: send it again shortly");
    }
    problem(Status::service_unavailable, "the outcome is unknown: send it again, to any box");
}

std::optional<std::string_view> Exchange::header(std::string_view name) const {
    const auto [first, last] = headers.equal_range(name);
    if (first == last) return std::nullopt;
    if (std::next(first) != last) throw Refusal(fmt::format("the header {} is given twice", name));
    return first->value();
}

bool Exchange::names_version() const {
    return names_a_version(header("If-Match").value_or(""));
}

std::string Exchange::process() const {
    const std::string& type = target.segments().at(2);
    std::string name = type + '/' + target.segments().at(3);
    if (checked_type_of(name) != type) throw Refusal("write the slash after the process's type as it is, not as %2F");
    require_reach(token, name);
    return name;
}

std::string Exchange::prefix() const {
    return narrowed_to_reach(token, target.text("prefix").value_or(""));
}

void Exchange::ask(std::string_view process, const request::Any& request,
                   std::function<void(const answer::Any&)> on_answer) const {
    services.calls().call(services.calls().shard_of(process), request, caller_for(reply, std::move(on_answer)));
}

std::shared_ptr<Caller> caller_for(Reply reply, std::function<void(const answer::Any&)> on_answer) {
    return std::make_shared<ReplyingCaller>(std::move(reply), std::move(on_answer));
}

void if_still_running(Services& services, const schema::Schema* schema, const Reply& reply,
                      std::function<void()> go_on) {
    const auto on_answer = [&services, schema, reply, go_on = std::move(go_on)](const answer::Any& answer) {
        const auto* const modules = std::get_if<answer::Modules>(&answer);
        if (modules == nullptr) return reply.failure(Failure::unknown);
        if (schema == nullptr ? modules->current == ModuleHash{} : services.catalog.find(modules->current) == schema)
            return go_on();
        reply.problem(Status::service_unavailable, "a deploy is under way, or has only just ended: try again");
    };
    services.calls().call(0, request::WhichModules{}, caller_for(reply, on_answer));
}

bool Exchange::passes(const std::function<void()>& check) const try {
    check();
    return true;
} catch (const Refusal& refusal) {
    if (refusal.status() == Status::forbidden) throw;
    ++services.figures->refusals;
    if_still_running(services, services.catalog.current(), reply,
                     [reply = reply, refusal] { reply.problem(refusal.status(), refusal.what()); });
    return false;
}

}  // namespace tandem::gateway
