//! When the Networking API answers nobody: before the cloud is founded, and before a new epoch has opened.

use meshgate_neutron::{Caller, Error, Role};
use meshgate_writer::View;

use super::Server;

const NOT_FOUNDED: &str = "the store is empty: run `meshgate restore` if it was lost, or \
                           `meshgate init` if this is a new cloud";

impl Server {
    /// An empty store may be a wiped one, and Nova would believe that its VMs have no ports. Only the operator
    /// knows. Without relays there are no VMs.
    pub(super) fn why_not_founded(&self, view: &View) -> Option<String> {
        (view.is_blank() && !self.args.relays.is_empty()).then(|| NOT_FOUNDED.to_owned())
    }

    pub(super) fn why_closed(&self, view: &View) -> Option<String> {
        self.why_not_founded(view).or_else(|| view.why_closed())
    }

    /// A member must not see half of its project, and act on that.
    pub(super) async fn refuse_during_import(&self, caller: &Caller) -> Result<(), Error> {
        let is_closed =
            |view: &View| caller.role != Role::Admin && view.is_being_imported(&caller.project);
        if self.engine.latest().is_some_and(|it| is_closed(&it))
            && is_closed(&*self.engine.current().await?)
        {
            let message = "This project is being imported from Neutron. Try again later.";
            return Err(Error::conflict("ImportInProgress", message));
        }
        Ok(())
    }

    /// Fails if `why` finds a reason in the store as it is now. It reads the store only if the latest view has one.
    pub(super) async fn refuse_if(
        &self,
        why: impl Fn(&Self, &View) -> Option<String>,
    ) -> Result<(), Error> {
        if self.engine.latest().is_some_and(|view| why(self, &view).is_none()) {
            return Ok(());
        }
        why(self, &*self.engine.current().await?).map_or(Ok(()), |it| Err(Error::unavailable(it)))
    }
}
