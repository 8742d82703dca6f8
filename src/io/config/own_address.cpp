#include "io/config/own_address.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <fstream>

#include "base/os/file.hpp"

namespace tandem {

void keep_or_recall_own_address(BoxConfig& config, const std::filesystem::path& data) {
    const std::string name = listening_address(config).address;
    if (is_ip_address(name)) return;
    const std::filesystem::path file = data / "address";
    std::string kept_name;
    std::string kept_address;
    std::ifstream(file) >> kept_name >> kept_address;
    if (kept_name != name || !is_ip_address(kept_address)) kept_address.clear();

    boost::asio::io_context io;
    boost::system::error_code error;
    using Resolver = boost::asio::ip::tcp::resolver;
    const auto found = Resolver(io).resolve(name, "0", Resolver::numeric_service, error);
    if (error) {
        config.listen = kept_address;
        return;
    }
    const std::string address = found.begin()->endpoint().address().to_string();
    if (address == kept_address) return;
    os::create_folder(data);
    os::replace_file(file, name + ' ' + address + '\n');
}

}  // namespace tandem
