// Where an outside service is, and how it may be called.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hpp"

namespace tandem {

struct ServicePlace {
    // From protocol 10 on, the map has each header sealed (gateway/service_secrets.hpp). No plain one starts so.
    static constexpr std::string_view sealed_mark = "\x01";
    static constexpr std::size_t bytes_of_seal = 29;
    static bool is_sealed(std::string_view line) {
        return line.starts_with(sealed_mark) && line.size() >= bytes_of_seal;
    }
    // A last line that starts so is no header. It has the key to the others, sealed for each KeyHolder.
    static constexpr std::string_view key_copies_mark = "\x02";

    [[nodiscard]] std::string_view key_copies() const {
        return !headers.empty() && headers.back().starts_with(key_copies_mark) ? headers.back() : std::string_view();
    }
    [[nodiscard]] std::size_t header_count() const { return headers.size() - (key_copies().empty() ? 0 : 1); }

    std::string name;
    std::string url;
    std::vector<std::string> headers;  // Whole lines. They are secrets, which nothing may show or log.
    std::string ca;                    // In PEM. Empty for the system's authorities.
    std::uint64_t at_once = 32;
    std::uint64_t quota_bytes = std::uint64_t{256} << 20U;
    friend bool operator==(const ServicePlace&, const ServicePlace&) = default;
};

// A box with no `sealing_key`, and the public keys that it derives from its other secrets.
struct KeyHolder {
    static constexpr std::size_t key_bytes = 32;

    BoxId box = 0;
    std::string of_admin_token;
    std::string of_private_key;
    friend bool operator==(const KeyHolder&, const KeyHolder&) = default;
};

}  // namespace tandem
