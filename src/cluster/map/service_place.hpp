// Where an outside service is, and how it may be called.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tandem {

struct ServicePlace {
    // From protocol 10 on, the map has each header sealed (gateway/service_secrets.hpp). No plain one starts so.
    static constexpr std::string_view sealed_mark = "\x01";
    static constexpr std::size_t bytes_of_seal = 29;
    static bool is_sealed(std::string_view line) {
        return line.starts_with(sealed_mark) && line.size() >= bytes_of_seal;
    }

    std::string name;
    std::string url;
    std::vector<std::string> headers;  // Whole lines. They are secrets, which nothing may show or log.
    std::string ca;                    // In PEM. Empty for the system's authorities.
    std::uint64_t at_once = 32;
    std::uint64_t quota_bytes = std::uint64_t{256} << 20U;
    friend bool operator==(const ServicePlace&, const ServicePlace&) = default;
};

}  // namespace tandem
