// Installs Tandem away from the checkout, and types a page of the manual into one shell as a new user would.
#include <boost/algorithm/string.hpp>
#include <fstream>

#include "support/outcomes.hpp"
#include "tools/launch/free_ports.hpp"
#include "tools/launch/installation.hpp"

namespace tandem::support {
namespace {

struct Step {
    std::string command;
    std::vector<std::string> shown;  // Pieces of its output, in order.
};

std::vector<Step> steps_of(const std::filesystem::path& page) {
    std::vector<Step> steps;
    std::ifstream lines(page);
    bool in_console = false;
    for (std::string line; std::getline(lines, line);) {
        if (line.starts_with("```")) {
            in_console = line == "```console";
        } else if (in_console && line.starts_with("$ ")) {
            steps.push_back({line.substr(2)});
        } else if (in_console) {
            std::vector<std::string> pieces;
            boost::iter_split(pieces, line, boost::first_finder("..."));
            steps.back().shown.insert(steps.back().shown.end(), pieces.begin(), pieces.end());
        }
    }
    return steps;
}

void expect_shown(const Step& step, const std::string& output) {
    std::size_t position = 0;
    for (const std::string& piece : step.shown) {
        position = output.find(piece, position);
        ASSERT_NE(position, std::string::npos) << "$ " << step.command << "\nlacks \"" << piece << "\" in:\n" << output;
        position += piece.size();
    }
}

void type_into_a_shell(const std::string& page, const std::string& project) {
    const TempFolder home;
    ASSERT_THAT(Program({"cmake", "--install", installation_prefix(), "--prefix", home / "usr"}).finish(), prints());
    const std::vector<Step> steps = steps_of(std::filesystem::path(DOCS) / page);
    ASSERT_FALSE(steps.empty());

    const FreePorts ports(20);
    const std::string mark = "--- next step ---";
    std::string script = fmt::format("cd '{0}'; PATH='{0}/usr/bin':$PATH; set -o pipefail\n", home.path().string());
    for (const Step& step : steps) {
        const std::string command = boost::replace_all_copy(step.command, "7400", std::to_string(ports.first()));
        script += fmt::format("{} || exit\necho '{}'\n", command, mark);
    }
    const Outcome outcome = Program({"bash", "-c", script}).finish(10 * patience);
    run_tandem({"down", "--dir", home / project / "cluster"});
    ASSERT_THAT(outcome, prints());

    std::vector<std::string> outputs;
    boost::iter_split(outputs, outcome.out, boost::first_finder(mark));
    for (std::size_t step = 0; step < steps.size(); ++step) expect_shown(steps[step], outputs.at(step));
}

TEST(Walkthrough, WorksAsWrittenFromAnInstallation) {
    type_into_a_shell("walkthrough.md", "counters");
}

TEST(Walkthrough, TheOneInTypeScriptDoesToo) {
    type_into_a_shell("typescript-processes.md", "plant");
}

}  // namespace
}  // namespace tandem::support
