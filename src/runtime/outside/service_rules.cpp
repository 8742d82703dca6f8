#include "runtime/outside/service_rules.hpp"

#include "base/protocol_12.hpp"
#include "module/schema/call_names.hpp"

#include <fmt/format.h>

namespace tandem::runtime {
namespace {

// A path often holds a client's text, which must not lead out of the service's URL.
bool has_dot_segment(std::string_view to) {
    const std::string path = fmt::format("{}/", to);
    return path.find("/./") != std::string::npos || path.find("/../") != std::string::npos;
}

// A first invoice may have that number, and so does a field that nobody fills. Neither guess is safe.
schema::Problem check_name_of_call(const schema::Schema& schema, const schema::Service& service, ByteView request) {
    if (!is_named_by_zero(schema, request) || is_harmless_to_repeat(schema, service)) return std::nullopt;
    return "its idempotency key is 0, which names no call. Count from 1, or use text";
}

schema::Problem why_not_callable(Protocol protocol, const ProcessType& asker, std::string_view to, ByteView request) {
    if (!is_process_name(to))
        return fmt::format("give the service's name, a slash, and a path of at most {} bytes", limits::key_bytes);
    if (has_dot_segment(to)) return "a path cannot have . or .. between its slashes";
    const std::string_view name = to.substr(0, to.find('/'));
    for (const schema::Service& service : asker.program->schema().services()) {
        if (service.name != name || service.request.fingerprint != schema::fingerprint_in(request)) continue;
        if (schema::find_accepted(*asker.description, service.reply.fingerprint) == nullptr)
            return fmt::format("\"{}\" does not accept the service's reply, {}", asker.name, service.reply.name);
        if (protocol < since::refused_zero_names) return std::nullopt;
        return check_name_of_call(asker.program->schema(), service, request);
    }
    return "declare this request for the service, with types.service<Request, Reply>()";
}

}  // namespace

bool names_service(const ShardState& shard, std::string_view to) {
    return shard.program->schema().has_service(to.substr(0, to.find('/')));
}

schema::Problem check_call(Protocol protocol, const ProcessType& asker, std::string_view to, ByteView request) {
    const schema::Problem problem = why_not_callable(protocol, asker, to, request);
    return problem ? fmt::format("cannot ask {:?}: {}", to.substr(0, 2 * limits::key_bytes), *problem) : problem;
}

}  // namespace tandem::runtime
