"""Distant and narrow stores."""
