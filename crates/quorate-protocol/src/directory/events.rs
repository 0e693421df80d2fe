//! Passes the events of the registers and the content store to the jobs.

use super::job_id::FIRST_ENGINE_INDEX;
use super::job_id::JobRegisters;
use super::{Directory, JobId};
use crate::content;
use crate::context::Context;
use crate::engine::Engine;
use crate::register::RegisterEvent;

impl Directory {
    /// Passes events between the components until none is left.
    pub(super) fn process_events(&mut self, context: &mut Context, engine: &mut Engine) {
        loop {
            self.keys.flush_outputs(context, &mut self.registers);
            if let Some(event) = self.content.poll_event() {
                self.handle_content_event(context, event);
            } else if let Some(event) = self.registers.poll_event(context) {
                self.handle_register_event(context, engine, event);
            } else if self.changed_jobs.is_empty() {
                return;
            } else {
                for id in std::mem::take(&mut self.changed_jobs) {
                    let was_closing = self.is_plan_pending(&id);
                    self.advance_job(context, engine, &id);
                    self.track_repair(&id);
                    if was_closing {
                        self.endorse_plan(&id);
                    }
                    self.bind_stock(context, engine, &id);
                    self.serve_job_requests(context, engine, &id);
                }
            }
        }
    }

    fn handle_content_event(&mut self, context: &mut Context, event: content::Event) {
        match event {
            content::Event::Loaded(digest, data) => {
                self.decode_programs(context, digest, &data);
                self.open_inputs(context, digest, &data);
                self.expand_inputs(context, digest, &data);
                self.preparations.handle_blob(context, digest, &data);
                self.send_content(context, digest, &data);
                if let Some(inputs) = &mut self.dealt_inputs {
                    inputs.handle_blob(context, &mut self.content, digest, &data);
                }
            }
            content::Event::Released(digest) => {
                if let Some(inputs) = &mut self.dealt_inputs {
                    inputs.handle_released(context, &mut self.content, digest);
                }
            }
            content::Event::Stored(digest, result) => {
                self.handle_upload_written(context, digest, &result);
            }
        }
    }

    fn handle_register_event(
        &mut self,
        context: &mut Context,
        engine: &mut Engine,
        event: RegisterEvent,
    ) {
        match event {
            RegisterEvent::Synced => self.mark_all_changed(),
            RegisterEvent::ContinuityChanged => {
                self.update_stock_continuity(engine);
                self.mark_all_changed();
            }
            RegisterEvent::Probable { key, .. } | RegisterEvent::Accepted { key }
                if key.index >= FIRST_ENGINE_INDEX => {}
            RegisterEvent::Accepted { key } => {
                self.changed_jobs.extend(JobId::from_group(&key.group));
            }
            RegisterEvent::Bound { group } => self.changed_jobs.extend(JobId::from_group(&group)),
            RegisterEvent::Decided { key, value } if key.index >= FIRST_ENGINE_INDEX => {
                self.pass_decision(context, engine, &key, &value);
                if let Some(id) = JobId::from_group(&key.group) {
                    self.bind_stock(context, engine, &id);
                }
            }
            RegisterEvent::Probable { key, value } => {
                self.record_value(context, &key, &value, false)
            }
            RegisterEvent::Decided { key, value } => {
                if self.keys.handle_decision(context.now, &key, &value) {
                    self.mark_all_changed();
                }
                self.record_value(context, &key, &value, true);
            }
            RegisterEvent::Deleted { group, .. } => {
                self.keys.handle_deletion(&group);
                if let Some(id) = JobId::from_group(&group) {
                    self.remove_job(context, engine, id);
                }
            }
        }
    }

    fn mark_all_changed(&mut self) {
        self.changed_jobs.extend(self.active_jobs.iter().cloned());
        self.changed_jobs
            .extend(self.requests.iter_job_names().cloned());
    }

    pub(super) fn has_quorum(&self, context: &Context) -> bool {
        context.responsive_peers.len() >= 2 * self.roster.get_parameters().threshold
    }
}
