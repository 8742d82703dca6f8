#include "gateway/services.hpp"

#include "gateway/service_secrets.hpp"

namespace tandem::gateway {

CommandVersion Services::version_for(const change::Any& change) const {
    const MapPtr newest = control.last_known_map();
    return newest ? tandem::version_for(*newest, change) : 0;
}

void Services::change_with_consent(const change::Any& change, const std::function<void(const ChangeResult&)>& done,
                                   const Consent& consent, bool needs_majority) {
    const auto on_result = [=, this](const ChangeResult& result) {
        if (result.detail != change_is_overtaken) return done(result);
        consent.after_overtaken([=, this] { change_with_consent(change, done, consent, needs_majority); });
    };
    const CommandVersion version = version_for(change);
    const ChangeTerms terms{consent.is_wanted, version, needs_majority};
    consent.ask(version, [this, change, on_result, terms](bool is_given) {
        if (!is_given) return on_result({ChangeResult::Kind::unknown, no_longer_wanted});
        control.change(change, back_here<ChangeResult>(on_result), terms);
    });
}

// Each request is good only for the version that was read, so it cannot undo an operator's. The next map brings
// another.
void Services::seal_earlier_headers() {
    const auto first = std::ranges::find_if(map().boxes, &Box::serves);
    if (map().protocol < protocol_of_0_6_1 || first - map().boxes.begin() != config.self) return;
    for (const ServicePlace& place : map().later.since_9.services) {
        if (std::ranges::all_of(place.headers, ServicePlace::is_sealed)) continue;
        const change::SetService sealing{with_sealed_headers(place, config)};
        control.change(sealing, [](const ChangeResult& /*result*/) {},
                       {.version = tandem::version_for(map(), sealing)});
    }
}

}  // namespace tandem::gateway
