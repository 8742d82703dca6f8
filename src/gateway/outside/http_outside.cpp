#include "gateway/outside/http_outside.hpp"

#include <fmt/format.h>

#include <boost/url/encode.hpp>
#include <boost/url/rfc/pchars.hpp>

#include "gateway/dispatch/deployer.hpp"
#include "gateway/service_secrets.hpp"
#include "module/schema/json.hpp"
#include "module/schema/utf8.hpp"
#include "protocol/call_failures.hpp"

namespace tandem::gateway {
namespace {

constexpr std::size_t quoted_answer_bytes = 500;

// It grows, so that a lost request is soon made again and a very slow service still gets through.
Duration patience_for(const ServiceCall& call) {
    return std::chrono::seconds(20) * (1 + std::min(call.failures, 5U));
}

// In the form of a UUID, which some services ask for.
std::string key_header(CallKey key) {
    const std::string digits =
        fmt::format("{:016x}{:016x}", static_cast<std::uint64_t>(key.high), static_cast<std::uint64_t>(key.low));
    const std::string_view text = digits;
    return fmt::format("Idempotency-Key: {}-{}-4{}-8{}-{}", text.substr(0, 8), text.substr(8, 4), text.substr(13, 3),
                       text.substr(17, 3), text.substr(20));
}

std::string url_of(const ServicePlace& place, std::string_view to) {
    constexpr auto path_letters = boost::urls::pchars + '/';
    const std::string_view path = to.substr(to.find('/') + (place.url.ends_with('/') ? 1 : 0));
    return place.url + boost::urls::encode(path, path_letters);
}

// The IETF's draft on Idempotency-Key has a service answer 409 while it works on an earlier attempt. It may also be a
// refusal, so it is believed once the pauses between attempts have added up to about 15 s.
bool may_be_overlap(long status, std::uint32_t earlier_attempts) {
    constexpr long conflict = 409;
    constexpr std::uint32_t most_attempts = 10;
    return status == conflict && earlier_attempts != 0 && earlier_attempts < most_attempts;
}

CallOutcome outcome_of(PostResult result, std::uint32_t earlier_attempts) {
    using enum CallOutcome::Kind;
    const long status = result.status;
    if (status == 0) return {failed, std::move(result.text)};
    // The body is left out, since every reader of the list sees this, and a service may quote a header.
    if (asks_for_repeat(status) || may_be_overlap(status, earlier_attempts))
        return {failed, fmt::format("the service answered {}", status), result.retry_after};
    if (status / 100 != 2) {
        const std::string quoted = schema::with_stray_bytes_escaped(result.text.substr(0, quoted_answer_bytes));
        std::string why = fmt::format("the service answered {}: {}", status, quoted);
        if (status / 100 == 3) doubt_refusal(why);  // A service may act, and then point to the result with 303 or 302.
        return {refused, std::move(why)};
    }
    if (result.is_too_large) return {refused, "the service succeeded, but its answer is over the limit of 1 MiB"};
    return {replied, std::move(result.text)};
}

}  // namespace

std::vector<std::string> HttpOutside::declared_services() {
    std::vector<std::string> names;
    for (const std::string& module : services_.map().modules.known) {
        const schema::Schema* const schema = services_.catalog.find(hash_of_module(module));
        if (schema == nullptr) continue;
        for (const schema::Service& service : schema->services()) names.push_back(service.name);
    }
    return names;
}

// The request is written by the module that made it, so that one key always has one body, whatever is deployed.
void HttpOutside::attempt(const std::shared_ptr<const ServicePlace>& place, const ServiceCall& call, Instant start_by,
                          std::function<void(CallOutcome)> done) {
    const std::uint64_t id = ++last_id_;
    awaited_.emplace(id, [done = std::move(done), earlier = call.failures](PostResult result) {
        done(outcome_of(std::move(result), earlier));
    });
    const schema::Schema* const schema = services_.catalog.schema_of(call.request);
    Buffer body;
    const schema::Problem problem =
        schema == nullptr ? "this box does not have the request's module yet"
                          : value_to_json(*schema, schema->find_message(schema::fingerprint_in(call.request))->type,
                                          call.request.substr(schema::fingerprint_size), body);
    std::optional<ServicePlace> opened = with_open_headers(*place, services_.config);
    if (problem || !opened)
        return services_.post([this, id, why = problem.value_or(headers_have_other_key)] { on_result({id, 0, why}); });
    poster_for(*place).post({id, std::make_shared<const ServicePlace>(std::move(*opened)), url_of(*place, call.to),
                             key_header(call.key), std::string(body.view()), start_by, patience_for(call)});
}

Poster& HttpOutside::poster_for(const ServicePlace& place) {
    const auto on_results = [this](std::vector<PostResult> results) {
        services_.post([this, all = std::make_shared<std::vector<PostResult>>(std::move(results))] {
            for (PostResult& result : *all) on_result(std::move(result));
        });
    };
    return posters_.try_emplace({place.name, place.ca.empty()}, on_results).first->second;
}

void HttpOutside::on_result(PostResult result) {
    const auto awaited = awaited_.find(result.id);
    const std::function<void(PostResult)> done = std::move(awaited->second);
    awaited_.erase(awaited);
    done(std::move(result));
}

std::string HttpOutside::type_of(const ServiceCall& call) {
    const schema::Schema* const schema = services_.catalog.schema_of(call.request);
    return schema == nullptr ? "" : schema->find_message(schema::fingerprint_in(call.request))->name;
}

const schema::Message* HttpOutside::reply_to(const ServiceCall& call, std::string_view asker,
                                             const schema::Schema& running) {
    const std::string_view name = call.to.substr(0, call.to.find('/'));
    const std::string request = type_of(call);
    if (const schema::Service* const service = running.find_service(name, request)) return &service->reply;
    // The service has been retired while this attempt was under way.
    const schema::Process* const process = running.find_process(asker.substr(0, asker.find('/')));
    if (process == nullptr || running.has_service(name)) return nullptr;
    const std::vector<std::string>& known = services_.map().modules.known;
    for (std::size_t place = known.size(); place-- > 0;) {
        const schema::Schema* const earlier = services_.catalog.find(hash_of_module(known[place]));
        if (const schema::Service* const service = earlier == nullptr ? nullptr : earlier->find_service(name, request))
            return schema::find_accepted(*process, service->reply.name);
    }
    return nullptr;
}

std::optional<Outside::Reply> HttpOutside::read_reply(const ServiceCall& call, std::string_view asker, ByteView text,
                                                      ModuleHash module) {
    const schema::Schema* const schema = services_.catalog.find(module);
    if (schema == nullptr) return std::nullopt;
    const schema::Message* const reply = reply_to(call, asker, *schema);
    Buffer message;
    schema::Problem problem = reply == nullptr ? "the module no longer declares this service for this request"
                                               : reply_from_json(*schema, *reply, text, message);
    if (message.size() > limits::message_bytes) problem = "it is over the limit of 1 MiB";
    if (!problem) return Reply{std::string(message.view())};
    return Reply{.problem = "the service succeeded, but its answer cannot be read: " +
                            schema::with_stray_bytes_escaped(*problem)};
}

}  // namespace tandem::gateway
