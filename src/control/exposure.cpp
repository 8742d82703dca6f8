#include "control/exposure.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"
#include "io/config/first_token.hpp"

namespace tandem {
namespace {

struct Secret {
    wire::Fixed64 fingerprint{};
    std::string remedy;
};

std::vector<Secret> secrets_in_use(const Map& map, const BoxConfig& config) {
    std::vector<Secret> secrets;
    const auto add = [&](std::string_view secret, std::string remedy, std::uint64_t salt = 0) {
        secrets.push_back({wire::Fixed64{hash64(secret, salt)}, std::move(remedy)});
    };
    // There are two while the keys are being replaced.
    constexpr std::string_view begin = "-----BEGIN";
    const std::string_view authorities = config.keys.ca;
    for (std::size_t at = authorities.find(begin); at != std::string_view::npos; at = authorities.find(begin, at + 1))
        add(authorities.substr(at, authorities.find("-----END", at) - at), "replace the keys with `tandem rotate`");
    for (const ServicePlace& place : map.later.since_9.services) {
        const std::vector lines(place.headers.begin(),
                                place.headers.begin() + static_cast<std::ptrdiff_t>(place.header_count()));
        if (!lines.empty()) add(wire::encode(lines), fmt::format("give the service {} new headers", place.name));
    }
    const std::string first_token = first_token_of(config).hash;
    if (!config.admin_token.starts_with(hashed_token_mark) &&
        std::ranges::count(map.later.since_9.revocations.first_tokens, first_token) == 0)
        add(first_token, "change or revoke the first admin token");
    // The map must not let anybody try passwords.
    if (!config.etcd.password.empty()) add(config.etcd.password, "change etcd's password", hash64(config.sealing_key));
    if (!config.etcd.keys.private_key.empty()) add(config.etcd.keys.private_key, "replace the key for etcd");
    return secrets;
}

}  // namespace

std::optional<change::NoteExposure> next_exposure_to_note(const Map& map, const BoxConfig& config) {
    for (ExposedBox exposed : map.since_11().exposed_boxes) {
        if (!exposed.secrets.empty()) continue;
        for (const Secret& secret : secrets_in_use(map, config)) exposed.secrets.push_back(secret.fingerprint);
        return change::NoteExposure{exposed};
    }
    return std::nullopt;
}

std::vector<BoxAlert> exposure_alerts(const Map& map, const BoxConfig& config) {
    if (map.since_11().exposed_boxes.empty()) return {};
    const std::vector<Secret> secrets = secrets_in_use(map, config);
    std::vector<BoxAlert> alerts;
    for (const auto& [box, known] : map.since_11().exposed_boxes) {
        std::vector<std::string> remedies;
        for (const auto& [fingerprint, remedy] : secrets) {
            const bool is_exposed = known.empty() || std::ranges::count(known, fingerprint) != 0;
            if (is_exposed && std::ranges::count(remedies, remedy) == 0) remedies.push_back(remedy);
        }
        if (remedies.empty() || box >= map.boxes.size()) continue;
        alerts.emplace_back(box, fmt::format("it was removed, but its files have secrets that are still in use. If the "
                                             "files are destroyed, say so with `tandem box remove {} --wiped`. "
                                             "Otherwise {}",
                                             map.boxes[box].name, fmt::join(remedies, ", and ")));
    }
    return alerts;
}

}  // namespace tandem
