#include "io/config/kept_addresses.hpp"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <fstream>

#include "base/os/file.hpp"

namespace tandem {

std::vector<std::string> recall_addresses(const std::filesystem::path& folder, const std::string& name) {
    std::vector<std::string> addresses;
    std::ifstream file(folder / name);
    for (std::string address; file >> address;) {
        if (is_ip_address(address)) addresses.push_back(address);
    }
    return addresses;
}

void keep_addresses(const std::filesystem::path& folder, const std::string& name,
                    const std::vector<std::string>& addresses) try {
    if (name.find('/') != std::string::npos || recall_addresses(folder, name) == addresses) return;
    os::create_folder(folder);
    os::replace_file(folder / name, fmt::format("{}\n", fmt::join(addresses, "\n")));
} catch (const std::system_error&) {
    return;  // They are needed only without a name server.
}

void keep_or_recall_own_address(BoxConfig& config, const std::filesystem::path& data) {
    config.kept_addresses = data / "addresses";
    const std::string name = listening_address(config).address;
    if (is_ip_address(name)) return;
    const std::filesystem::path folder = data / "own-address";
    boost::asio::io_context io;
    boost::system::error_code error;
    using Resolver = boost::asio::ip::tcp::resolver;
    const auto found = Resolver(io).resolve(name, "0", Resolver::numeric_service, error);
    if (!error) return keep_addresses(folder, name, {found.begin()->endpoint().address().to_string()});
    if (const std::vector<std::string> kept = recall_addresses(folder, name); !kept.empty())
        config.listen = kept.front();
}

}  // namespace tandem
