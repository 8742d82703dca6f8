// POST /v1/processes/TYPE/KEY/erase.
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "gateway/dispatch/erase.hpp"
#include "gateway/http/routes.hpp"

namespace tandem::gateway {
namespace {

void reply_unfinished(const Reply& reply, const std::string& cause) {
    reply.problem(Status::service_unavailable, "the process is not yet erased from every disk, so ask again: " + cause);
}

void purge(Services& services, const Reply& reply, const ErasedFromState& erased) {
    const auto on_result = [reply, was_running = erased.was_running](const ChangeResult& result) {
        if (result.kind != ChangeResult::Kind::made) return reply_unfinished(reply, result.detail);
        ErasureNumber number = 0;
        for (const Erasure& erasure : result.map->erasures) number = std::max(number, erasure.number);
        reply.json(boost::json::serialize(
            boost::json::object{{"status", "erasing"}, {"erasure", number}, {"was_running", was_running}}));
    };
    services.control.change(erased.purge, services.back_here<ChangeResult>(on_result));
}

}  // namespace

void erase_process(Exchange& exchange) {
    const std::string process = exchange.process();
    const auto on_erased = [&services = exchange.services, reply = exchange.reply](const ErasedFromState& erased) {
        switch (erased.outcome) {
            case ErasedFromState::Outcome::done:
                return purge(services, reply, erased);
            case ErasedFromState::Outcome::held:
                return reply.problem(Status::service_unavailable, is_held);
            case ErasedFromState::Outcome::unanswered:
                return reply_unfinished(reply, erased.why_unanswered);
            case ErasedFromState::Outcome::withdrawn:
                return reply_unfinished(reply, no_longer_wanted);
            case ErasedFromState::Outcome::may_be_repeat:
                return reply.problem(Status::precondition_required, may_be_a_repeat);
        }
    };
    exchange.services.erasures.add(
        {process, once_for(exchange), exchange.reply.consent(), on_erased, is_bare(exchange)});
}

}  // namespace tandem::gateway
