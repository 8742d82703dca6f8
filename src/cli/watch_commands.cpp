#include "cli/watch_commands.hpp"
#include "cli/terminal.hpp"
namespace tandem::cli {
bool status(Session& session, bool) {
    auto r = session.ask({.target = "/v1/status"});
    say_json(r.body);
    return r.json().at("healthy").as_bool();
}
void ps(Session& session, const PsOptions&) {
    say_json(session.ask({.target = "/v1/processes"}).body);
}
void top(Session& session, const TopOptions&) {
    say_json(session.ask({.target = "/v1/processes?sort=busy"}).body);
}
}  // namespace tandem::cli
