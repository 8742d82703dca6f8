#include "gateway/services.hpp"

#include "base/protocol_12.hpp"
#include "control/exposure.hpp"
#include "gateway/service_secrets.hpp"
#include "gateway/sign_on/provider.hpp"
#include "io/config/keys.hpp"

namespace tandem::gateway {
namespace {

// The map lacks some things that only a box's own file can tell it.
std::optional<change::Any> next_step_from_config(const Map& map, const BoxConfig& config) {
    if (map.protocol >= since::moved_boxes && config.present_zone && config.self < map.boxes.size() &&
        !map.has_removed(config.self) && map.boxes[config.self].zone != *config.present_zone)
        return change::MoveBox{config.self, *config.present_zone};
    const bool is_first_serving = std::ranges::find_if(map.boxes, &Box::serves) - map.boxes.begin() == config.self;
    if (is_first_serving && map.needs_new_pass_salt()) return change::RenewPassSalt{make_token(), map.removed_count()};
    if (auto note = is_first_serving ? next_exposure_to_note(map, config) : std::nullopt) return std::move(*note);
    return next_sealing_step(map, config);
}

}  // namespace

std::shared_ptr<ProviderWatch> provider_watch_of(Control& control, BoxId self) {
    static std::mutex mutex;
    static std::map<const Control*, std::weak_ptr<ProviderWatch>> watches;
    const std::lock_guard lock(mutex);
    if (std::shared_ptr<ProviderWatch> shared = watches[&control].lock()) return shared;
    auto watch = std::make_shared<ProviderWatch>(ProviderWatch::Surroundings{
        self, [&control] { return control.last_known_map(); }, [&control] { return control.now(); },
        [&control](const Provider& found) {
            control.change(change::NoteProvider{found}, [](const ChangeResult& /*unheeded*/) {});
        },
        [](const Login& login, const std::stop_token& stop) {
            return discover_provider(login.terms.issuer, login.ca, stop);
        }});
    watches[&control] = watch;
    return watch;
}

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
void Services::tend_map() {
    if (is_tending_map) return;
    const MapPtr newest = control.last_known_map();
    const std::optional<change::Any> step = next_step_from_config(*newest, config);
    if (!step) return;
    is_tending_map = true;
    const auto go_on = [this](const ChangeResult& result) {
        is_tending_map = false;
        if (result.kind != ChangeResult::Kind::refused) tend_map();
    };
    control.change(*step, back_here<ChangeResult>(go_on), {.version = tandem::version_for(*newest, *step)});
}

}  // namespace tandem::gateway
