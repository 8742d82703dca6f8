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

// Each request is good only for the version that was read, so it cannot undo an operator's.
void Services::tend_sealing() {
    if (is_sealing) return;
    const MapPtr newest = control.last_known_map();
    const std::optional<change::Any> step = next_sealing_step(*newest, config);
    if (!step) return;
    is_sealing = true;
    const auto go_on = [this](const ChangeResult& result) {
        is_sealing = false;
        if (result.kind != ChangeResult::Kind::refused) tend_sealing();
    };
    control.change(*step, back_here<ChangeResult>(go_on), {.version = tandem::version_for(*newest, *step)});
}

}  // namespace tandem::gateway
