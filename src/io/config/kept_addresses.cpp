#include "io/config/kept_addresses.hpp"

#include <fmt/format.h>

#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <fstream>
#include <thread>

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

std::vector<std::string> ask_name_server(const std::string& name) {
    boost::asio::io_context io;
    boost::system::error_code error;
    std::vector<std::string> addresses;
    for (const auto& found : boost::asio::ip::tcp::resolver(io).resolve(name, "", error))
        addresses.push_back(found.endpoint().address().to_string());
    return addresses;
}

bool is_of_this_machine(const std::string& address) {
    boost::asio::io_context io;
    boost::system::error_code error;
    const boost::asio::ip::tcp::endpoint any_port(boost::asio::ip::make_address(address, error), 0);
    boost::asio::ip::tcp::socket socket(io);
    if (!error) socket.open(any_port.protocol(), error);
    if (!error) socket.bind(any_port, error);
    return !error;
}

void await_own_address(BoxConfig& config, const std::filesystem::path& data,
                       const std::function<void(std::string_view)>& explain_wait, const Resolve& resolve) {
    constexpr std::chrono::milliseconds pause{500};
    config.kept_addresses = data / "addresses";
    const std::string name = listening_address(config).address;
    if (is_ip_address(name)) return;
    const std::filesystem::path folder = data / "own-address";
    for (std::string explained;; std::this_thread::sleep_for(pause)) {
        const std::vector<std::string> found = resolve(name);
        if (!found.empty() && is_of_this_machine(found.front())) return keep_addresses(folder, name, {found.front()});
        const std::vector<std::string> kept = recall_addresses(folder, name);
        if (found.empty() && !kept.empty() && is_of_this_machine(kept.front())) {
            config.listen = kept.front();
            return;
        }
        const std::string trouble = found.empty() ? "has no address" : "leads to another machine, " + found.front();
        if (std::exchange(explained, trouble) == trouble) continue;
        explain_wait(
            fmt::format("this box's name, {}, {}. The host waits for that to change. If it never will, set "
                        "`listen` in the box's file",
                        name, trouble));
    }
}

}  // namespace tandem
