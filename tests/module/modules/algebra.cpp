// Eigen's dense solvers, on matrices large enough that it splits them into blocks by the size of the caches.
#include <Eigen/Dense>
#include <tandem/tandem.hpp>

#include "probe.hpp"

struct Solver {
    static void on(tandem::Context& ctx, const Probe& probe) {
        const Eigen::MatrixXd admittance =
            Eigen::MatrixXd::NullaryExpr(probe.rounds, probe.rounds, [&](Eigen::Index row, Eigen::Index column) {
                return row == column ? probe.rounds : std::sin(static_cast<double>(row * column));
            });
        const Eigen::VectorXd current = Eigen::VectorXd::LinSpaced(probe.rounds, 1, 2);
        const Eigen::VectorXd voltage = admittance.partialPivLu().solve(current);
        const bool is_solved =
            (admittance * voltage).isApprox(current) && voltage.isApprox(admittance.llt().solve(current));
        // By default, this would use an estimate that differs between processors.
        const float sum_of_roots = current.cast<float>().cwiseSqrt().eval().sum();
        ctx.emit(Findings{std::bit_cast<std::uint64_t>(voltage.sum() + sum_of_roots),
                          (is_solved ? "solved, with caches of " : "wrong, with caches of ") +
                              std::to_string(Eigen::l1CacheSize()) + " and " + std::to_string(Eigen::l2CacheSize())});
    }
};
TANDEM_FIELDS(Solver)

TANDEM_MODULE(types) {
    types.process<Solver, Probe>("solver");
}
