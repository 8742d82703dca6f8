#include "gateway/service_secrets.hpp"

#include "base/wire.hpp"
#include "gateway/access.hpp"
#include "gateway/key_copies.hpp"
#include "io/config/cipher.hpp"

namespace tandem::gateway {
namespace {

// A sealed line is its mark, and then the line as the cipher gives it.
static_assert(ServicePlace::sealed_mark.size() + cipher::added_bytes == ServicePlace::bytes_of_seal);

// Each service and URL has a key of its own, so whoever can edit the map cannot have a secret sent elsewhere.
std::string context_of(const ServicePlace& place) {
    return wire::encode(place.name) + wire::encode(place.url);
}

const std::string& secret_of(const BoxConfig& config) {
    return config.sealing_key.empty() ? config.admin_token : config.sealing_key;
}

std::string key_for(const ServicePlace& place, const BoxConfig& config, std::string_view purpose) {
    return raw_signature(secret_of(config), std::string(purpose) + context_of(place));
}

std::optional<ServicePlace> opened_with(const std::string& key, ServicePlace place) {
    place.headers.resize(place.header_count());
    for (std::string& line : place.headers) {
        if (!ServicePlace::is_sealed(line)) continue;
        if (key.size() != cipher::key_bytes) return std::nullopt;
        std::optional<std::string> open = cipher::decrypt(key, ByteView(line).substr(ServicePlace::sealed_mark.size()));
        if (!open) return std::nullopt;
        line = std::move(*open);
    }
    return place;
}

std::string_view key_copies_in(const ServicePlace& place) {
    const std::string_view line = place.key_copies();
    return line.empty() ? line : line.substr(ServicePlace::key_copies_mark.size());
}

PublicKeys listed_keys(const Map& map) {
    PublicKeys keys;
    for (const KeyHolder& holder : map.since_10().key_holders) {
        if (map.boxes[holder.box].state != BoxState::removed)
            keys.insert({holder.of_admin_token, holder.of_private_key});
    }
    return keys;
}

// Fewer could all be lost together.
bool has_enough_holders(const Map& map) {
    const auto counts = [&](const KeyHolder& holder) { return map.boxes[holder.box].counts(); };
    return std::cmp_greater_equal(std::ranges::count_if(map.since_10().key_holders, counts), copies_per_shard);
}

bool is_among_first_serving(const Map& map, BoxId box, std::size_t count) {
    const auto ahead = std::ranges::count_if(std::span(map.boxes).first(box), &Box::serves);
    return map.boxes[box].serves() && std::cmp_less(ahead, count);
}

bool has_clear_headers(const ServicePlace& place) {
    return !std::ranges::all_of(std::span(place.headers).first(place.header_count()), ServicePlace::is_sealed);
}

std::optional<change::Any> seal_first(const Map& map, const BoxConfig& config, const auto& needs_sealing) {
    for (const ServicePlace& place : map.later.since_9.services) {
        if (place.headers.empty() || !needs_sealing(place)) continue;
        if (auto opened = with_open_headers(place, config))
            return change::SetService{with_sealed_headers(std::move(*opened), config, map)};
    }
    return std::nullopt;
}

// The map would grow too large if every box listed itself, so one whose token is listed leaves it to the first few.
std::optional<change::Any> step_without_sealing_key(const Map& map, const BoxConfig& config) {
    const KeyHolder own{config.self, public_key_of(config.admin_token), public_key_of(config.keys.private_key)};
    const std::vector<KeyHolder>& holders = map.since_10().key_holders;
    const PublicKeys keys = listed_keys(map);
    if (std::ranges::count(holders, own) != 0) {
        return seal_first(map, config, [&](const ServicePlace& place) {
            return has_clear_headers(place) ? has_enough_holders(map) : readers_of(key_copies_in(place)) != keys;
        });
    }
    const bool is_outdated = std::ranges::count(holders, own.box, &KeyHolder::box) != 0;
    const bool is_needed = !has_enough_holders(map) && is_among_first_serving(map, own.box, copies_per_shard);
    if (is_outdated || is_needed || !keys.contains(own.of_admin_token)) return change::ListKeyHolder{own};
    return std::nullopt;
}

}  // namespace

ServicePlace with_sealed_headers(ServicePlace place, const BoxConfig& config, const Map& map) {
    const std::string key = key_for(place, config, "seal");
    for (std::string& line : place.headers) {
        const std::string nonce = raw_signature(key_for(place, config, "nonce"), line).substr(0, cipher::nonce_bytes);
        line = std::string(ServicePlace::sealed_mark) + cipher::encrypt(key, nonce, line);
    }
    const PublicKeys readers = listed_keys(map);
    if (config.sealing_key.empty() && !place.headers.empty() && !readers.empty())
        place.headers.push_back(std::string(ServicePlace::key_copies_mark) + copy_key(key, readers, context_of(place)));
    return place;
}

std::optional<ServicePlace> with_open_headers(const ServicePlace& place, const BoxConfig& config) {
    if (auto opened = opened_with(key_for(place, config, "seal"), place)) return opened;
    for (const std::string& secret : {secret_of(config), config.keys.private_key}) {
        if (const auto key = open_key_copy(key_copies_in(place), secret, context_of(place)))
            return opened_with(*key, place);
    }
    return std::nullopt;
}

std::optional<change::Any> next_sealing_step(const Map& map, const BoxConfig& config) {
    if (map.boxes[config.self].state == BoxState::removed) return std::nullopt;
    if (config.sealing_key.empty()) return step_without_sealing_key(map, config);
    return is_among_first_serving(map, config.self, 1) ? seal_first(map, config, has_clear_headers) : std::nullopt;
}

}  // namespace tandem::gateway
