// `tandem upgrade`.
#include <fmt/format.h>

#include <boost/json.hpp>

#include "base/version.hpp"
#include "tools/cli/migration/commands.hpp"
#include "tools/cli/migration/new_bases.hpp"
#include "tools/cli/terminal.hpp"
#include "tools/launch/installation.hpp"

namespace tandem::cli {

void upgrade_cluster(Session& session) {
    const rest::Response response = session.change({"POST", "/v1/upgrade"});
    const boost::json::value upgraded = response.json();
    const std::string sentence = fmt::format("The cluster runs protocol {}", count_at(upgraded, "protocol"));
    std::vector<std::string> away;
    try {
        const bool needs_orders = field(upgraded, "needs_bases") == true;
        const ErasureNumber erasure = needs_orders ? order_new_bases(session) : count_at(upgraded, "erasure");
        if (erasure != 0) away = await_new_bases(session, erasure);
    } catch (const std::runtime_error& error) {
        throw std::runtime_error(
            fmt::format("{}\n{}, but its copies have yet to save new bases. Run this again.", error.what(), sentence));
    }
    if (session.wants_json()) {
        boost::json::object answer = upgraded.as_object();
        answer.erase("needs_bases");
        answer.erase("erasure");
        answer["away"] = boost::json::value_from(away);
        return say_json(answer);
    }
    say("{}.", sentence);
    if (!away.empty()) say("These boxes are away, and save new bases when they return: {}.", fmt::join(away, ", "));
}

void prepare_upgrade(Session& session) {
    const boost::json::value status = session.status();
    if (count_at(status, "map_version") == 0) throw std::runtime_error("the cluster has not started yet");
    std::uint64_t protocol = count_at(status, "protocol");
    if (protocol == oldest_protocol - 1)
        protocol = count_at(session.change({"POST", "/v1/upgrade"}).json(), "protocol");
    if (protocol < oldest_protocol) {
        throw std::runtime_error(fmt::format(
            "the cluster runs protocol {}, and only one that runs Tandem {} can be prepared. Stop every box, and run "
            "`tandem migrate` on each in place of `tandem host`",
            protocol, previous_version));
    }
    std::vector<std::string> away;
    if (protocol == oldest_protocol) away = await_new_bases(session, order_new_bases(session));
    if (session.wants_json()) return say_json({{"status", "prepared"}, {"away", boost::json::value_from(away)}});
    if (protocol > oldest_protocol)
        return say("The cluster runs protocol {} already, and needs no preparation.", protocol);
    say("Prepared. Every running box can now be restarted with Tandem {}.", program_version());
    if (away.empty()) return;
    say("These boxes are away, so run `tandem migrate` on each before you start it with that version: {}.",
        fmt::join(away, ", "));
}

}  // namespace tandem::cli
