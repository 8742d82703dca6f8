#include "runtime/outside/service_rules.hpp"

#include <fmt/format.h>

namespace tandem::runtime {
namespace {

// A path often holds a client's text, which must not lead out of the service's URL.
bool has_dot_segment(std::string_view to) {
    const std::string path = fmt::format("{}/", to);
    return path.find("/./") != std::string::npos || path.find("/../") != std::string::npos;
}

schema::Problem why_not_callable(const ProcessType& asker, std::string_view to, ByteView request) {
    if (!is_process_name(to))
        return fmt::format("give the service's name, a slash, and a path of at most {} bytes", limits::key_bytes);
    if (has_dot_segment(to)) return "a path cannot have . or .. between its slashes";
    const std::string_view name = to.substr(0, to.find('/'));
    for (const schema::Service& service : asker.program->schema().services()) {
        if (service.name != name || service.request.fingerprint != schema::fingerprint_in(request)) continue;
        if (schema::find_accepted(*asker.description, service.reply.fingerprint) != nullptr) return std::nullopt;
        return fmt::format("\"{}\" does not accept the service's reply, {}", asker.name, service.reply.name);
    }
    return "declare this request for the service, with types.service<Request, Reply>()";
}

}  // namespace

bool names_service(const ShardState& shard, std::string_view to) {
    return shard.program->schema().has_service(to.substr(0, to.find('/')));
}

schema::Problem check_call(const ProcessType& asker, std::string_view to, ByteView request) {
    const schema::Problem problem = why_not_callable(asker, to, request);
    return problem ? fmt::format("cannot ask {:?}: {}", to.substr(0, 2 * limits::key_bytes), *problem) : problem;
}

}  // namespace tandem::runtime
