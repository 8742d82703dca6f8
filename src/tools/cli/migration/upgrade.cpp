// `tandem upgrade`.
#include <fmt/format.h>

#include <boost/json.hpp>

#include "base/version.hpp"
#include "tools/cli/migration/commands.hpp"
#include "tools/cli/migration/new_bases.hpp"
#include "tools/cli/terminal.hpp"
#include "tools/launch/installation.hpp"

namespace tandem::cli {
namespace {

std::uint64_t raise_protocol_of(Session& session) {
    return count_at(session.change({"POST", "/v1/upgrade"}).json(), "protocol");
}

}  // namespace

void upgrade_cluster(Session& session) {
    const rest::Response response = session.change({"POST", "/v1/upgrade"});
    session.report(response, fmt::format("The cluster runs protocol {}.", count_at(response.json(), "protocol")));
}

void prepare_upgrade(Session& session) {
    const boost::json::value status = session.status();
    if (count_at(status, "map_version") == 0) throw std::runtime_error("the cluster has not started yet");
    std::uint64_t protocol = count_at(status, "protocol");
    if (protocol == oldest_protocol - 1) protocol = raise_protocol_of(session);
    if (protocol < oldest_protocol) {
        throw std::runtime_error(fmt::format(
            "the cluster runs protocol {}, and only one that runs Tandem {} can be prepared. Stop every box, and run "
            "`tandem migrate` on each in place of `tandem host`",
            protocol, previous_version));
    }
    const std::vector<std::string> away =
        protocol == oldest_protocol ? renew_bases(session) : std::vector<std::string>();
    if (session.wants_json()) return say_json({{"status", "prepared"}, {"away", boost::json::value_from(away)}});
    if (protocol > oldest_protocol)
        return say("The cluster runs protocol {} already, and needs no preparation.", protocol);
    say("Prepared. Every running box can now be restarted with Tandem {}.", program_version());
    if (away.empty()) return;
    say("These boxes are away, so run `tandem migrate` on each before you start it with that version: {}.",
        fmt::join(away, ", "));
}

}  // namespace tandem::cli
