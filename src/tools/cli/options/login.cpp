#include "tools/cli/login/commands.hpp"
#include "tools/cli/options/command_line.hpp"

namespace tandem::cli {
namespace {

std::string check_group_role(const std::string& text) try {
    read_group_role(text);
    return {};
} catch (const std::invalid_argument& mistake) {
    return mistake.what();
}

void add_login_set(CommandLine& line, CLI::App& login) {
    auto& setting = line.keep<LoginSetting>();
    CLI::App& set = line.remote(login, "set", "Accept the signed tokens of an OpenID provider",
                                [&](Session& session) { set_login(session, setting); });
    set.add_option("--issuer", setting.issuer, "As its tokens name it")->type_name("URL")->required();
    set.add_option("--audience", setting.audience, "Whom a token must be for")->type_name("NAME")->required();
    set.add_option("--role", setting.roles, "What a group may do: read, send or admin. Repeat it for more")
        ->type_name("GROUP=ROLE[:PREFIX]")
        ->check(check_group_role)
        ->required();
    set.add_option("--ca-file", setting.ca_file, "Who vouches for the provider, in place of the system's authorities")
        ->type_name("FILE");
    set.add_option("--client-id", setting.client_id, "Of the command line and the dashboard; by default the audience");
    set.add_option("--scope", setting.scope, "What they ask for, such as \"openid profile\"");
    set.add_option("--groups-claim", setting.groups_claim, "The claim with a person's groups; by default groups");
    set.add_option("--name-claim", setting.name_claim,
                   "The claim that names a person; by default sub. Choose one that people cannot edit");
}

}  // namespace

void add_login_commands(CommandLine& line) {
    const auto local = [&line](std::function<void(const SessionOptions&)> action) {
        return [&line, action = std::move(action)] {
            action(line.session());
            return EXIT_SUCCESS;
        };
    };
    auto& how = line.keep<SignInOptions>();
    line.begin_heading("Single sign-on");
    CLI::App& login = line.command(line.root(), "login", "Sign in through the cluster's provider, or set that",
                                   local([&](const SessionOptions& options) { sign_in(options, how); }));
    CLI::Option* const device = login.add_flag("--device", how.by_device_code, "Use a browser on another machine");
    login.add_option("--port", how.port, "The port on loopback that the browser returns to")->excludes(device);
    add_login_set(line, login);
    line.remote(login, "show", "Show the provider and the groups' roles", show_login);
    line.remote(login, "remove", "End all signed tokens, and their streams and sessions", remove_login);
    line.command(login, "token", "Print your signed token, renewed if need be", local(print_signed_token));
    line.command(line.root(), "logout", "Forget your sign-in on this machine", local(sign_out));
    line.remote(line.root(), "whoami", "Show whom the cluster takes you for", show_caller);
}

}  // namespace tandem::cli
